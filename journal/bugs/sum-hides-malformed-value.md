# A sum hid a malformed value

- **Found by** a tester of views.
- **Symptom.** A key with `n/a` and a retracted `N/A` had a numeric sum instead of `NaN`.
- **Cause.** The counts of all malformed values of a key were added, so they could cancel.
- **Fix.** Each distinct malformed row is counted by itself, which costs one entry of state for each.
- **Test.** `report_nan_when_counts_of_malformed_values_cancel`.

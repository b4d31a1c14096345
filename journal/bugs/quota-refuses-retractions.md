# A tenant could not get back under its storage quota

- **Found by:** testers of views and of the operator's tools
- **Symptom:** Retractions in an append or a staged write were refused. So was the output of a view, whose hold then
  kept its input from being compacted.
- **Cause:** Only the rows in a commit request were exempt.
- **Fix:** Retractions pass in every kind of write. So does the output of a view, which a writer declares with
  `mark_derived`. All draw on the existing allowance, so a false declaration gains nothing. Cost: views may add that
  allowance to a tenant that is over its quota. They later got [their own](view-exhausts-retraction-allowance.md).
- **Test:** `free_space_over_a_storage_quota` in `tests/client/quotas.rs`.

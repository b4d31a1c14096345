# A completed replacement was reported as `fenced`

- **Found by** a tester of the catalog and views.
- **Symptom.** `jovial view replace` was paused beyond its lease, and failed although the view had the new definition. One that was replaced again before its caller looked was a `conflict`.
- **Cause.** The error of the write that tidies the record was returned as the outcome.
- **Fix.** The outcome comes from the output's revisions. Any other error after the first change is `indeterminate`. **Cost:** none.
- **Test.** `report_replacement_after_end_of_lease_and_after_a_later_one`.

# Over a storage quota, a view could neither advance nor fail

- **Found by:** a tester of the fixes for quotas
- **Symptom:** After most of a self-join's input was retracted, reads of the view timed out, its input was not compacted, and the tenant
  stayed over its quota.
- **Cause:** The allowance for retractions was fixed at its first use, from a size that [could be too low](staged-rows-escape-storage-quota.md).
  Failed attempts used it up. A view could refuse reads only by retracting its whole output from that allowance.
- **Fix:** Each measurement corrects the allowance. It grows with whatever retractions cannot have stored, and is charged only for what
  is stored, staged or not yet measured. Retractions of absent rows therefore still cannot raise it. A view whose retraction is refused
  appends its gap without rows, which releases its inputs, and repeats the retraction at each restart.
- **Cost:** Each write over the quota is charged 32 bytes more. The stage of an aborted transaction has no known size, and stops
  counting until it is committed.
- **Tests:** `retract_rows_that_were_committed_after_first_use_of_allowance`, `return_allowance_of_failed_retractions`,
  `refuse_reads_and_release_inputs_of_view_without_allowance_for_its_retraction`. `bound_retractions_of_absent_rows_although_they_are_measured`
  and `count_open_stages_toward_allowance_for_retractions` check that the limit remains.

# A view used up the allowance for retractions

- **Found by:** a tester of views
- **Symptom:** After a join was created over the storage quota, the tenant's retractions were refused and the view stalled.
- **Cause:** Views and retractions drew on one allowance. A view that was refused as `overloaded` also kept waiting, and its holds kept
  any retraction from being compacted.
- **Fix:** The rows that views add have their own allowance, and raise the one for retractions by as much. Beyond it they are refused as
  `invalid`, so the view fails as at any other limit: it retracts its output, refuses reads and lets its holds advance. It is recomputed
  once the tenant is under its quota.
- **Cost:** A view has a gap for that time, where it used to wait. A tenant can exceed its quota by three allowances, not one.
- **Tests:** `free_space_beside_join_that_was_created_over_storage_quota`, `keep_allowance_for_retractions_when_views_have_used_theirs`.
- **A race in the first test:** It timed out in 2 of 48 runs, when the view was computed while three input rows remained. The test had given the view
  a retention of an hour, so that history rightly kept the tenant over its quota. The view now has a retention of 1 s, and
  `free_space_beside_join_that_is_computed_within_its_allowance` forces that order. With the hour it failed in the same way.

# A restored view contradicted its input

- **Found by:** a tester of the operator's tools
- **Symptom:** A view that was saved further ahead than its source, or that was closed, kept rows that its restored
  input lacked.
- **Cause:** The output was restored with its upper, so the worker resumed instead of recomputing.
- **Fix:** Opening a backup forgets the output of views above its timestamp, also in backups of earlier releases.
- **Test:** `recompute_a_view_that_was_ahead_of_the_backup` in `tests/backup.rs`.

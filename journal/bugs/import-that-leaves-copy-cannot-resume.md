# An import that retracted one of two copies could not be resumed

- **Found by:** a tester of recent fixes, as a regression of [import-after-truncation.md](import-after-truncation.md)
- **Symptom:** Its repeat was `compacted`, although nothing else had written the table.
- **Cause:** The repeat took the remaining copy for a later insertion.
- **Fix:** A batch reads the rows that it retracts. If a copy remains, it commits a marker with its progress, and a repeat then checks only insertions.
  The marker has the format of progress, so backups and release 0.6.0 handle it as such.
- **Cost:** One read for every 1,024 retracted rows.
- **Limit:** The batches of release 0.6.0 have no marker. An insertion that only cancels a negative count still looks undone. Both are refusals, which say how many lines are done.
- **Test:** `refuse_to_skip_imported_rows_that_later_writes_have_undone`

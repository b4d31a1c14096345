# A forced recovery lost what a restore had recorded

- **Found by** a tester of the operator's tools.
- **Shows as** a duplicate without its rows, and an import that is applied twice. A table is restored into an intact partition, and the partition of a key's `_idempotency`, or of `_imports`,
  is then rebuilt from a survivor that missed the restore.
- **Cause:** a restore marks keys and writes progress in commits to those tables alone. The restored table shared no commit with them, so nothing showed their loss.
- **Fix:** `TableOrigin` distrusts the records of a restore that precedes a forced recovery of their table, unless both are in one log.
- **Cost:** after such a recovery, a first import into any earlier restored table needs the label that its error names. Keys from before that restore are refused for their retention.
- **Test:** `distrust_the_records_of_a_restore_that_precedes_their_recovery`.

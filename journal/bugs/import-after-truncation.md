# An import after a truncation added nothing, and succeeded

- **Found by:** testers of clients and of the operator's tools
- **Symptom:** The command skipped every row, and the table stayed empty.
- **Cause:** Progress belongs to a table's id, which a truncation keeps. The store sees a truncation as ordinary retractions.
- **Fix:** An import that would skip lines sums them by row, and is `compacted` unless the table has every net insertion and no net retraction, at one held
  timestamp. The first fix asked for any one row, and exempted files with retractions, so a partial reload or a file of updates still passed.
- **Rejected:** Applying the missing rows would undo a deliberate deletion. Marking truncations would miss a deletion of every key, and the writes of 0.6.0's clients.
- **Cost:** A repeat sorts the skipped lines and reads their keys. It is also refused after an ordinary change of those rows. The error
  then says how many lines are done.
- **Test:** `refuse_to_skip_imported_rows_that_later_writes_have_undone` in `restores.rs`.

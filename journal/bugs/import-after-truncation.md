# An import after a truncation added nothing, and succeeded

- **Found by:** testers of clients and of the operator's tools
- **Symptom:** The command skipped every row, and the table stayed empty.
- **Cause:** Progress belongs to a table's id, which a truncation keeps. The store sees a truncation as ordinary retractions.
- **Fix:** An import that would skip rows is `compacted` if the table has none of them. Requiring all of them would stop the
  repeat of an import whose rows others have since changed. Cost: usually one read.
- **Test:** `refuse_to_skip_imported_rows_of_which_the_table_has_none` in `restores.rs`.

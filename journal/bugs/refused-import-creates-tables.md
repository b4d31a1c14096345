# A refused import had created tables

- **Found by:** a tester of the operator's tools
- **Symptom:** An import failed as `overloaded` or `invalid` and left its table and `_imports`.
- **Cause:** Only commits counted as changes.
- **Fix:** The label is checked first, both tables are created in one step, and a failure after that is
  `indeterminate`.
- **Test:** `report_an_import_that_created_its_table_as_indeterminate` in `tests/backup.rs`.

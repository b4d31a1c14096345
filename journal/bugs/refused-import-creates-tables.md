# A refused import had created tables

- **Found by:** a tester of the operator's tools
- **Symptom:** An import failed as `overloaded` or `invalid` and left its table and `_imports`.
- **Cause:** Only commits counted as changes.
- **Fix:** The label is checked first, both tables are created in one step, and a failure after that is
  `indeterminate`.
- **Test:** `report_an_import_that_created_its_table_as_indeterminate` in `tests/backup.rs`.
- **Open:** a first import that is `compacted` after a forced recovery has created only `_imports`, and is `indeterminate` too, although no repeat continues it.
  The expected failure is `test_report_kind_of_refused_first_import`.

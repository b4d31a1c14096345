# A backup omitted a tenant's own table `_imports`

- **Found by:** a tester of the operator's tools
- **Symptom:** A table of that name with rows such as `2026/steel` = `1700` was missing after a restore. One foreign
  row also made real progress be saved under old ids.
- **Cause:** The whole table was classified by a loose pattern.
- **Fix:** Each row is classified, by the hash in its key. The table is saved without the progress rows unless it
  has only those.
- **Test:** `back_up_a_tenants_own_rows_beside_the_progress_of_its_imports` in `tests/backup.rs`.

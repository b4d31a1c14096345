# A backup omitted, and a restore deleted, a tenant's rows that resembled import progress

- **Found by:** a tester of restores and full disks
- **Symptom:** A tenant's own row `20270109/SHA256` = `1` in `TENANT/_imports` was missing from a backup, and a restore deleted it from the live table.
  With a stricter pattern, a backup still omitted `20270109/SHA256/label`.
- **Cause:** Only the format of a key identified progress. The restore retracted the progress of every id that was not a live table's.
- **Fix:** A restore no longer retracts the progress of other tables. An import's key has a tag that depends on the ids of the cluster and of the
  progress table, and a backup omits only rows with that tag. A key in the format of 0.4.0 is ambiguous, so it is saved both as data and as progress.
  Its id may identify another table after a restore, which therefore adds a marker row that makes imports and backups treat it only as data.
- **Cost:** An import reads two more keys per batch. The rows of 0.4.0's imports stay in every later backup until they are retracted. A restore
  [does not compare them](legacy-import-progress-refuses-restores.md). Untagged progress from an unreleased build after 0.4.0 is only data.
- **Tests:** `back_up_a_tenant_row_that_has_the_format_of_import_progress`, `back_up_a_copy_of_the_import_progress_of_another_tenant`,
  `restore_legacy_progress_keys_as_data_and_as_progress_of_only_their_own_table`,
  `keep_tenant_rows_that_resemble_import_progress`

# A restore omitted the import progress of a table that it skipped

- **Found by:** a tester of the manual and the operator's tools
- **Symptom:** After a drop of `acme/_imports` alone and a successful restore, a repeated import added every row again.
- **Cause:** A backup keeps the progress with each imported table, and the restore wrote it only for the tables that it loaded.
- **Fix:** It also adds the saved progress of each skipped table, where the key is absent. A present key is kept unless [it is lower](restore-keeps-outdated-import-progress.md), because an import may
  have advanced while a restore was unfinished.
- **Cost:** A restore reads one key for each saved import of a skipped table, so it needs `TENANT/_imports` to be readable.
- **Tests:** `restore_the_missing_import_progress_of_a_skipped_table`, `keep_the_later_import_progress_of_a_skipped_table`

# The import progress of 0.4.0 made restores fail

- **Found by:** exploratory testing of restores
- **Symptom:** A backup with an import of 0.4.0 failed with `already_exists` in a tenant that had any other import, or that an earlier backup had restored.
- **Cause:** [Saving such progress as data](backup-omits-rows-that-resemble-progress.md) also made the restore compare it with the live `TENANT/_imports`.
- **Fix:** The comparison ignores rows of that format again. A backup still saves them. Ignoring only the progress of the saved tables would not do:
  a dropped table leaves its progress, which nothing distinguishes from a tenant's row.
- **Test:** `restore_legacy_progress_into_tenants_that_have_other_imports`
- **Later fix:** The restore then skipped a live `TENANT/_imports` that lacked a tenant's own rows of that format. It now adds them, with the marker
  row, and first copies the live table's own legacy progress to tagged keys. Test: `add_a_saved_legacy_key_to_a_progress_table_that_lacks_it`.

# The import progress of 0.4.0 made restores fail (partly open)

- **Found by:** a tester of restores
- **Symptom:** A backup with an import of 0.4.0 failed with `already_exists` in a tenant that had any other import, or that an earlier backup had restored.
- **Cause:** [Saving such progress as data](backup-omits-rows-that-resemble-progress.md) also made the restore compare it with the live `TENANT/_imports`.
- **Fix:** The comparison ignores rows of that format again. A backup still saves them. Ignoring only the progress of the saved tables would not do:
  a dropped table leaves its progress, which nothing distinguishes from a tenant's row.
- **Test:** `restore_legacy_progress_into_tenants_that_have_other_imports`
- **Open:** If a live `TENANT/_imports` differs only in a tenant's own rows of that format, the restore skips it and succeeds. A restore to a tenant
  without that table has the rows. `refuse_to_skip_a_progress_table_that_lacks_a_saved_legacy_key` is expected to fail.

# Rows of dropped collections remained

- **Found by:** exploratory testing of backup and restore
- **Symptom:** Each round of `collection drop` and `restore` added a row per view to `system/views`, and one per import to `TENANT/_imports`. No answer was wrong.
- **Cause:** Only `view create` and `view drop` retracted the definitions of dropped outputs, and nothing retracts the progress of a dropped table.
- **Fix:** A restore first repairs the definitions, as those commands do.
- **Cost:** A restore that is then refused may have completed an interrupted creation or drop of a view.
- **Test:** `retract_the_definitions_of_dropped_views_in_a_restore`.
- **Later fix:** A restore, and an import that creates its table, retract the tagged progress of dropped tables, which cannot be a tenant's own.
  Test: `retract_the_import_progress_of_a_dropped_table_without_a_restore`.
- **Attempt:** A restore retracted the progress of its tenants' dropped tables. That [deleted a tenant's own rows](backup-omits-rows-that-resemble-progress.md),
  and was removed, since the remaining rows are harmless.

# After a restore, an erasure misses a view that has the tenant's rows

- **Found by** a review of the manual, which said that backups omit `system/copies`.
- **Symptom.** Another tenant's view read the tenant through a second view, which was dropped with `--force` while no worker ran. `tenant drop` was a `conflict`.
  After a restore into a new cluster it confirmed the erasure, and a read of the first view still returned the tenant's row.
- **Cause.** No definition links that view to the tenant any more. Only [`system/copies`](tenant-drop-misses-former-reader.md) does, and a backup saves the view's rows without that record.
- **Fix.** A backup saves each view's origins, and a restore writes them with the new id before it publishes the view. A backup of 0.6.0 has none.
- **Cost,** counted: a read of that table and of the definitions' outlines for a backup, and for each segment in which a definition changes.
- **Test.** `test_refuse_erasure_while_restored_view_has_rows_of_tenant`.

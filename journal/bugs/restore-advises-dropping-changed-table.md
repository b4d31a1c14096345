# A restore advised dropping a table that had merely changed

- **Found by:** a tester of the manual and the operator's tools
- **Symptom:** The runbook and the recovery procedure said to restore one damaged table. That restore failed because another table of
  the tenant had later writes, and the error said to drop it, which would have lost them.
- **Cause:** A restore takes a whole tenant, and no page had a procedure for less.
- **Fix:** The error and those pages give one: restore under a temporary tenant, drop the rest there, back it up, and restore that backup
  under the first name. Unlike an export and an import, it keeps the retention, the metadata and the import progress. It was run after
  damage on every replica and after a forced recovery.
- **Cost:** The procedure needs space for a copy of the tenant.
- **Test:** `restore_one_table_beside_a_changed_one_as_the_error_advises`

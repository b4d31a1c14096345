# A restore overwrote a live quota

- **Found by:** a tester of the operator's tools
- **Symptom:** Restoring one table brought back an old, lower quota, and stopped the tenant's writes.
- **Cause:** Every saved quota was set.
- **Fix:** Only a tenant with neither a quota nor a collection gets it, before the publication.
- **Test:** `restore_a_table_beside_unchanged_keys_and_keep_the_quota` in `tests/backup.rs`.

# A tenant with over 8 MiB of metadata could not be restored

- **Found by:** a tester of the operator's tools
- **Symptom:** Every restore failed on "the limit of the tenant in one partition".
- **Cause:** A backup has no placement, so the tenant arrives in one partition.
- **Fix:** `RestoreMetadata` is counted but not refused, and needs an operator. Cost: such a tenant can add metadata
  only after it has moved collections.
- **Test:** `restore_more_metadata_than_a_tenant_may_set_in_one_partition` in `tests/backup.rs`.

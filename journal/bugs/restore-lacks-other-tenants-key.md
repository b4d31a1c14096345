# Another tenant's key that a backup lacked applied twice

- **Found by** a tester of recoveries, and by reading.
- **Symptom.** After a restore of one tenant into a cluster from plain `init`, or beside keys from an older backup, a repeat with another tenant's key added its rows again. `GetOutcome` reported that key as not committed.
- **Cause.** A session inferred the missing keys from the origin of the key's table, which shows neither the cluster nor the time of a backup.
- **Fix.** Each restore records its backup and the tenants whose keys it left out, in `system/restore_records`. For one retention, an unknown key that may be among those is `compacted`.
  Markers in the tables of keys were rejected: a tenant may have none yet, and each restore would write to all.
- **Cost,** counted: a keyed commit to another tenant's table takes a lookup in a hash set, and a session describes each such table once. In the retention after a restore, the first commit for each pair of tables takes two more reads.
  `GetOutcome` of an unknown key takes one more query or read, and after a restore needs the partition of `system`.
- **Limit.** Backups omit the records, so a backup that is taken within that retention, and restored to a new cluster, ends the refusal.
- **Tests.** `test_apply_other_tenants_key_once_after_restores_of_single_tenants`, `test_report_no_abort_for_key_that_backup_of_one_tenant_lacks`, `require_keys_from_the_same_history_that_are_no_older_than_the_backup`.

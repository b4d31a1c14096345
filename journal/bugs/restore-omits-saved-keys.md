# A restore of some tables omitted the keys that wrote them

- **Found by:** a tester of backups
- **Symptom:** After `restore --collection` from a newer backup than the tenant's keys, a repeat applied twice. In a restored cluster, a tenant's restore was `already_exists` until
  `TENANT/_idempotency` was dropped, and a repeat then applied twice in another tenant.
- **Cause:** A restore either loaded a table of keys whole, or marked the live keys. It never combined the two.
- **Fix:** Every saved key that wrote a selected table is in the store before the publication. A live table of keys stays, and gets those that it lacks. One is a duplicate if
  this restore loads all its tables, and is refused otherwise. A live key counts as saved only if the backup has the same commit.
- **Cost:** A partial restore reads the backup's other tables of keys, unless the live one is the saved one, and may create one for another tenant.
  `--collection` from a continuous backup also needs the tenant's keys at that timestamp.
- **Limit:** From a continuous backup it adds only the tenant's own keys, since the others would need every tenant's parts. Keys that a backup lacks, or has damaged, cannot be added.
- **Tests:** `apply_no_saved_key_again_after_a_restore_that_loads_no_table_of_keys`, `test_apply_saved_key_once_after_restore_of_its_table` and
  `test_keep_later_keys_in_restore_of_tenant_into_restored_cluster`.

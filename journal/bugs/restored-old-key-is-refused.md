# A restored key of 0.5.0 was refused for a table of another tenant

- **Found by:** a tester of upgrades
- **Symptom:** After a restore of the whole store, the repeat was `compacted` although the rows were there.
- **Cause:** Such a key has no table names, so a restore cannot mark it for other tenants' tables, and the session refused every
  one that was newer than the commit.
- **Fix:** The restore lists in the key the tables that it restores with it. A repeat's tables of the key's own tenant are now
  checked too. Cost: a restore of several tenants rewrites those keys.
- **Test:** `accept_an_unnamed_key_only_for_other_tenants_tables_from_its_own_restore` in `restores.rs`.

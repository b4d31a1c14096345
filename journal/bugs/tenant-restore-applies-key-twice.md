# After a tenant's restore, a repeat applied twice in another tenant

- **Found by:** a tester of the operator's tools
- **Symptom:** A keyed commit wrote two tenants. One was restored as the manual said, and the repeat doubled the other's row.
- **Cause:** The restore refused to run beside later keys, and told the operator to drop them.
- **Fix:** It keeps the table of keys, and marks the later keys of the restored tables. Cost: those commits need new keys, unless
  the operator still drops the table.
- **Test:** `keep_the_later_keys_of_a_restored_tenant` in `restores.rs`, which replaces the test of the refusal.
  The expected failure for that drop is `test_apply_key_once_after_drop_of_its_table_of_keys`.

# A restore took a later tenant for the erased one of its name

- **Found by** a tester of tenants, and a review of restored keys.
- **Symptom.** A restored view of another tenant read the new tenant's live table. A whole restore merged the old tables into the new tenant, and saved idempotency keys could go there too.
- **Cause.** A backup identifies tenants by name.
- **Fix.** A restore asks the catalog whether the name was erased since the backup. If so, only a tenant that `system/restored_tenants` lists as the saved one gets its keys, is its views' input, or gets its collections without `--as`.
  A first version guessed that from whether the tenant's first collection was restored. A tester showed it wrong both ways: for a tenant of views only, and for a new one that was moved in with `--as`.
  A restore into a tenant that is still being erased is a `conflict` before any change. **Cost,** counted: one query or two for each saved tenant.
- **Test.** `test_restore_nothing_into_later_tenant_with_erased_name`, `test_restore_no_key_of_erased_tenant`.

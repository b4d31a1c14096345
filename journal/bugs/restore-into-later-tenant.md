# A restore took a later tenant for the erased one of its name

- **Found by** a tester of tenants, and a review of restored keys.
- **Symptom.** A restored view of another tenant read the new tenant's live table. A whole restore merged the old tables into the new tenant, and saved idempotency keys could go there too.
- **Cause.** A backup identifies tenants by name.
- **Fix.** A restore asks the catalog whether the name was erased since the backup. If so, the tenant gets no saved key of a partial restore. Unless its first collection was restored, it is no view's input and gets no
  collection without `--as`. A restore into a tenant that is still being erased is a `conflict` before any change. **Cost,** counted: one query for each saved tenant that exists.
- **Test.** `test_restore_nothing_into_later_tenant_with_erased_name`, `test_restore_no_key_of_erased_tenant`.

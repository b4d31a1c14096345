# `GetErasure` confirmed the erasure of any unknown id

- **Found by** a tester of tenants.
- **Symptom.** `is_erased` was true for `tenant_id` 0, for a misspelled name and for an active tenant, while the rows were readable.
- **Cause.** The catalog forgot an erased tenant, so absence counted as erasure.
- **Fix.** From cluster version 7 the catalog keeps the name, the id and the time of the last 4,096 erasures, and anything else is `not_found`. A comparison with the highest id would have confirmed another tenant's id,
  and one that a forced recovery had lost. The event log was no evidence either, since any tenant can evict its entries. **Cost,** counted: about 12 bytes and a name in the catalog's checkpoint for each.
- **Test.** `test_confirm_no_erasure_for_unknown_tenant_id`, `test_confirm_erasure_only_for_the_id_and_the_name_of_the_drop`.

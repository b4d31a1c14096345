# One tenant took all the memory for collections

- **Found by** a tester of the tenants.
- **Symptom.** A tenant created 57,628 empty tables at `--memory-limit 256MiB`. No other could create one, nor make its first keyed commit.
- **Cause.** The shares divided 2,000,000 collections, and the memory, which ends much earlier, had none. Renames to longer names were not checked at all.
- **Fix.** The catalog keeps the bytes of each tenant's names. Its leader admits a creation or a rename only if the tenant then has no more than remains
  free, with the proposed changes counted exactly. A restore needs only to fit.
- **Cost.** A store with one tenant has half as many collections: about 186,000 at the default limit.
- **Test.** `test_create_table_beside_tenant_with_most_tables`.

# The backup of a dropped tenant succeeded without its collections

- **Found by** a tester of late calls.
- **Cause.** The backup checked only that the tenant was listed, which it is until its erasure.
- **Fix.** `backup --tenant` requires an active tenant, before and after it chooses its timestamp. **Cost:** none.
- **Test.** `test_refuse_backup_of_dropped_tenant`.

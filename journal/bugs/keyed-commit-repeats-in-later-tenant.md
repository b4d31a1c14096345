# The late copy of a keyed commit applied again in a later tenant

- **Found by:** a tester of late calls
- **Symptom:** After its repeat had committed and the tenant was erased and created again, the first copy truncated the later tenant's table.
- **Cause:** The key's record is erased with its tenant.
- **Fix:** An unknown key is `compacted` if its `key_created_at` precedes the latest erasure of its tenant, unless the keys were restored.
- **Cost:** Counted: one query for each session and tenant, and a lookup for each commit with that field.
- **Open:** A commit without the field looks like a new one, [as other requests do](late-call-without-timeout.md). Python omits it below 1 MiB, where it would cost a call for each commit.
- **Test:** `test_refuse_late_keyed_commit_in_later_tenant`

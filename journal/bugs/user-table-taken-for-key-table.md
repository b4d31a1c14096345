# The store changed a value in a user's table

- **Found by** a tester of the fixes. The fix for [old keys' timestamps](old-key-timestamp.md) caused it, and no release has it.
- **Symptom:** in `shop/payments/_idempotency`, a value that ended in `"committed_at":null}}` was stored with the commit timestamp.
- **Cause:** the partition compared only the end of the name, while only `TENANT/_idempotency` is reserved. The quotas did the same,
  also for `_imports`.
- **Fix:** both compare all that follows the tenant.
- **Test:** `keep_value_in_table_whose_name_only_ends_like_that_of_keys` in `crates/jovial/tests/session.rs`.

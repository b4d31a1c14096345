# With TLS, idempotency keys never expired

- **Found by** a tester of the session API.
- **Showed as** key tables that grew without bound, and `denied` in the session's log at each tick.
- **Cause:** the role `session` could not create `system/idempotency`, which has the ages of keys. Every test of the expiry used plaintext.
- **Fix:** the role may create and write that table.
- **Test:** `test_expire_idempotency_key_with_session_role` in `clients/python/tests/test_security.py`.

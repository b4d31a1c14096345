# A session with a renamed certificate denied valid callers

- **Found by** a tester of the access rules.
- **Showed as** `denied` for 9 s or more after a node's restart, once the session's certificate had been issued under another name.
- **Cause:** new connections had the new name and the lease the old one, which an old heartbeat connection could renew for ever.
  The session passed the store's refusal on to its callers.
- **Fix:** a change of name or role ends the connections that the process has opened, and its leases. A session reports any
  refusal by the store as `unavailable`, so its callers also leave it when it is revoked.
- **Tests:** `test_serve_callers_after_session_is_renamed` and `test_leave_session_that_store_has_revoked` in
  `clients/python/tests/test_security.py`, and `end_own_connections_only_when_name_changes` in `crates/common/jovial-net/tests/expiry.rs`.

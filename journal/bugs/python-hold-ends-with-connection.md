# A Python hold was lost silently

- **Found by** two testers of the Python client.
- **Showed as** `CompactedError` within a hold's block, after the client's previous certificate expired or its session was cut off.
- **Cause:** renewals discarded every error, and only other calls reloaded the credential.
- **Fix:** every call uses the current files. After a failed renewal the client acquires the same timestamp again, through any
  session, while the store still has the old hold.
- **Tests:** `test_keep_hold_when_renewed_credential_expires` in `clients/python/tests/test_security.py`, and
  `test_move_hold_to_second_session` in `test_failover.py`.

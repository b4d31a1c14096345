# The Python client stayed on a failed session

- **Found by** testers of the Python client and of deployments.
- **Showed as** a listen that ended with `CompactedError` when its session was paused, cut off or behind a silent proxy, and calls
  whose whole timeout went to a frozen first session.
- **Cause:** an error in an open stream did not advance to the next session, and nothing but gRPC's timeouts of 10 s and 20 s ended an attempt.
- **Fix:** every transient failure advances. A call that has waited for 1 s starts a health check, and moves if its session fails it
  and another passes. A timeout per attempt was rejected, since it also ends calls that are slow for a good reason.
  With one address, only the 10 s remain, so a session's listen holds what it has sent in the last 20 s. Cost: that much history.
- **Tests:** `test_leave_silent_session_within_timeout` and `test_resume_listen_after_silent_session` in `clients/python/tests/test_failover.py`, and
  `keep_history_of_recent_messages_of_listen` in `crates/jovial/tests/session.rs`.

# A Python call that could not connect was indeterminate

- **Found by** a tester of the operator's tools, in a roll of two sessions.
- **Shows as** `IndeterminateError` from a creation or a drop, in 4 of 12 restarts.
- **Cause:** the session stopped listening between the check of its health and the call. Every failure without the session's trailer counted as an unknown outcome.
- **Fix:** gRPC fails a call with "failed to connect to all addresses" only if it has found no connection for it. That is `UnavailableError`, so the call goes to the next session. Other wording stays indeterminate.
- **Test:** `test_send_creation_to_next_session_after_refused_connection`.

# A session ignored `grpc-timeout`

- **Showed as** a commit with a deadline of 200 ms that succeeded when its body arrived after 2 s.
- **Cause:** tonic enforces the header in its own server, which the session does not use.
- **Fix:** a middleware ends the call at the deadline, and `Client::run_with_deadline` limits its requests to the store.
- **Rejected:** `with_timeout`, because holds and staged rows would keep the short timeout for their later cleanup.
- **Tests:** `clients/python/tests/test_deadlines.py`.

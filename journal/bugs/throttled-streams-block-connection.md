# Throttled commit streams blocked their connection

- **Found by** a tester of deployments.
- **Showed as** commits of 10 s and lost holds for one tenant, while the same process streamed for another with a write rate.
- **Cause:** the HTTP/2 window of the connection equalled that of one stream, so streams that the session did not read filled it.
- **Fix:** such a call is charged for its window, and the connection's window exceeds the whole budget. Cost: a session takes at
  most 128 commit streams over HTTP/2 at once, and a tenant 32.
- **Test:** `test_answer_call_beside_throttled_streams` in `clients/python/tests/test_client.py`.

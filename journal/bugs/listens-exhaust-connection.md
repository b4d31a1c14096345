# 1,024 listens blocked every other call of their client

- **Found by** a tester of deployments.
- **Showed as** a read without a result, from a Python process that had the most listens that a session allows.
- **Cause:** the limit on the calls of one HTTP/2 connection equalled that on listens, and gRPC queues further calls.
- **Fix:** the first limit is derived from the second, and leaves as many calls again.
- **Test:** `test_answer_call_beside_most_listens` in `clients/python/tests/test_client.py`.

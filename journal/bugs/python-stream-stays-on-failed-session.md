# Python transactions above 1 MiB never left a failed session

- **Found by** a tester of the Python client.
- **Showed as** `unavailable` for every repeat, while the first session was cut off from the store or overloaded.
- **Cause:** only the retry loop advanced to the next session, and a commit stream is not retried.
- **Fix:** the failure of any call advances.
- **Test:** `test_repeat_large_transaction_through_second_session` in `clients/python/tests/test_failover.py`.

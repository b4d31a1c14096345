# Python's `is_duplicate` was wrong after a lost response

- **Found by** a tester of the Python client.
- **Showed as** `False` for a streamed transaction whose key another caller had used, and `True` for a transaction's own commit.
- **Cause:** a key's record did not say which attempt wrote it.
- **Fix:** the record has the `attempt_id`, duplicates and outcomes return it, and the client compares it with its own.
- **Tests:** `test_report_own_commit_after_lost_response` and `test_report_duplicate_after_lost_stream` in `clients/python/tests/test_failover.py`.

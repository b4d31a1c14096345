# A committed Python transaction raised `ValueError`

- **Found by** two testers of the Python client.
- **Showed as** a definite error for a transaction that had committed, when another thread closed the client.
- **Cause:** the repeat met a closed channel, and only `JovialError` was checked against an earlier unanswered attempt.
- **Fix:** a closed client raises `InvalidError`, which that check covers. Any other exception during a commit becomes `IndeterminateError`.
- **Test:** `test_raise_indeterminate_for_commit_that_close_interrupts` in `clients/python/tests/test_failover.py`.

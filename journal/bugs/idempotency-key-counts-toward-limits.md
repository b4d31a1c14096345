# An idempotency key took a part of its caller's limits

- **Found by** a tester of the Python client.
- **Showed as** `invalid` for a transaction of 4,096 tables or 4,096 preconditions, since each Python transaction has a key.
- **Cause:** the key's table and its one or two preconditions counted toward the same limits.
- **Fix:** a node takes that many more, and the library allows them to a session's keyed commit only.
- **Test:** `test_leave_limits_of_transaction_to_caller` in `clients/python/tests/test_client.py`.

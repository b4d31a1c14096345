# Python's `read_then_write` dropped the preconditions of an iterator

- **Found by** two testers of the Python client.
- **Showed as** lost updates when `targets` was a generator.
- **Cause:** the read consumed the iterator, so the loop that adds preconditions found it empty.
- **Fix:** the targets are copied to a list once.
- **Test:** `test_guard_iterator_of_targets` in `clients/python/tests/test_client.py`.

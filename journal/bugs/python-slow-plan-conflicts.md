# A slow Python plan conflicted with no other writer

- **Found by** a tester of the Python client.
- **Showed as** `ConflictError` for a plan that outlasted the client's timeout, on a table with a retention of 100 ms.
- **Cause:** the deferred hold came too late, and the repeat under a hold waited for `CompactedError`, but a compacted precondition is a conflict.
- **Fix:** a slow attempt is repeated under a hold after either error, and only an attempt that was held from its start is final.
- **Test:** `test_repeat_plan_under_hold_after_timeout` in `clients/python/tests/test_client.py`.

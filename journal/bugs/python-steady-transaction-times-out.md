# A Python transaction that wrote steadily failed as idle

- **Found by** a tester of the Python client.
- **Showed as** "idle for 60s" for a streamed transaction that wrote 100 small rows a second.
- **Cause:** the client sent nothing until a part of 1 MiB was full.
- **Fix:** it sends an empty message after each 10 s in which the caller has written.
- **Test:** `test_send_heartbeats_while_streamed_transaction_is_written` in `clients/python/tests/test_failover.py`.

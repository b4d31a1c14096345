# A steady Python scan ended as "not read for 20s"

- **Found by** a tester of the Python client.
- **Showed as** `UnavailableError` after 280,000 rows, for a caller that took a row every millisecond.
- **Cause:** gRPC buffers megabytes, and reopens its window only after much of that is consumed, so the session saw no progress.
- **Fix:** a read lasts while its caller has a hold at its timestamp. A long `scan` takes one, and renews it only while rows are taken.
- **Rejected:** a smaller window, which lowers throughput and still fails a slower caller, and resuming by key, which could join two histories of a source.
- **Test:** `test_keep_scan_open_only_while_rows_are_taken` in `clients/python/tests/test_client.py`.

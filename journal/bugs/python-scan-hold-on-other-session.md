# A steady Python scan was cut off after an unrelated error

- **Found by** a tester of the clients.
- **Cause:** the hold that keeps a scan open went to the client's current session, and only the scan's own session looks at it.
- **Fix:** that hold stays on the scan's session.
- **Test:** `test_keep_scan_open_only_while_rows_are_taken`.

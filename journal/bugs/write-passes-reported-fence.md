# A write commits after its lease was reported as ended (open)

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** With 4 s of delay between a session and the store, `RenewLease` answered `fenced` after `CloseLease`. A read lacked the row of a write in flight, which committed 2.6 s later.
- **Cause:** `Lease::close` calls `mark_closed` before the store has the close. Python's `close` stops waiting after one renewal interval, and the session's `close_lease` discards the store's error.
- **Why it is open:** No fix has been tried.
- **Test:** `test_refuse_delayed_commit_after_reported_fence`

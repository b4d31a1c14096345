# A write committed after its lease was reported as ended

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** With 4 s of delay between a session and the store, `RenewLease` answered `fenced` after `CloseLease`. A read lacked the row of a write in flight, which committed 2.6 s later.
- **Cause:** A close only stops later sends. Even once the authority has it, the lease token is valid until its expiry. `Lease::close`, the session
  and Python's `close` all took the close for the end.
- **Fix:** `Lease::has_ended` alone decides: the lease is fenced, or it is closed and each write under it or its children has an outcome or a published expiry.
  `close`, `wait_until_ended` and the session's `fenced` follow it. Python's `close` repeats its request until the session confirms it, or the lease has expired.
  Always waiting for the expiry would be simpler, and would make every close take up to 10 s.
- **Cost:** Two more locks for each write. A close takes up to the lease's duration after a write that timed out or was cancelled, and in Python
  up to 15 s, or 30 s for a leadership, if its session does not confirm it. Processes that exit use `request_close`, which does not wait.
- **The same mistake:** in [other sessions](other-session-reports-live-lease-as-fenced.md) and in [clients that give up](client-presumes-end-of-lease.md).
- **Tests:** `test_refuse_delayed_commit_after_reported_fence`, `end_closed_lease_only_once_its_writes_are_settled`, `test_refuse_late_append_after_close_whose_first_request_is_lost`

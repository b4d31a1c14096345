# An old idempotency key reported a wrong timestamp

- **Found by** the developers, who had documented it.
- **Showed as** a repeat that returned the present as its commit timestamp, after an outage of all sessions or a step of the clocks.
- **Cause:** the timestamp was only in the history of the key's row, which ends with the timeline, while keys expire only as a session runs.
- **Fix:** the elected session copies the timestamps into the rows at each tick of 30 s. Where none did, the response has
  `is_timestamp_inexact`. Cost: each key's row is rewritten once, in batches.
- **Rejected:** an error for such a key, since a caller repeats after an error until the key has expired, and then commits twice.
  A rewrite before the acknowledgement doubles every keyed commit, and still misses a session that dies between the two.
- **Open:** a key that commits within a tick before all sessions end. `report_exact_timestamp_of_key_committed_just_before_all_sessions_end`
  is expected to fail. Python's `get_outcome` returns the flag as `is_inexact` (`test_flag_inexact_timestamp_of_outcome`).
- **Test:** `report_exact_or_flagged_timestamp_of_key_that_outlives_its_history` in `crates/jovial/tests/session.rs`.

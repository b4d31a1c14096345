# An old idempotency key reported a wrong timestamp

- **Found by** the developers, who had documented it.
- **Showed as** a repeat that returned the present as its commit timestamp, after an outage of all sessions or a step of the clocks.
- **Cause:** the timestamp was only in the history of the key's row, which ends with the timeline, while keys expire only as a session runs.
- **First fix:** the elected session copied the timestamps into the rows every 30 s. That missed a key that committed just before all sessions ended.
- **Fix:** a record ends in `"committed_at":null`, and the partition replaces that with the timestamp as it applies the commit. The client
  never stages that row. Earlier entries have no such record, so they replay as before. The elected session copies only the
  timestamps of earlier releases' keys, once, so a key's row is no longer rewritten.
- **Rejected:** an error for such a key, since a caller repeats after an error until the key has expired, and then commits twice.
  A rewrite before the acknowledgement doubles every keyed commit, and still misses a session that dies between the two.
- **No fix is possible** for a key whose history an earlier release has compacted. It has `is_timestamp_inexact`, which Python's
  `get_outcome` returns as `is_inexact` (`test_flag_inexact_timestamp_of_outcome`).
- **Tests:** `report_exact_timestamp_of_key_committed_just_before_all_sessions_end` and
  `report_exact_or_flagged_timestamp_of_key_that_outlives_its_history` in `crates/jovial/tests/session.rs`.

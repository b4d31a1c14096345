# A Python transaction above 1 MiB did not wait for a write rate

- **Found by** a developer of an earlier fix of write rates.
- **Symptom:** at a saturated write rate, a transaction of 1 to 4 MiB raised `OverloadedError` at once, without effect. A larger one did so if
  its first chunk had to wait for over half of the session's timeout.
- **Cause:** Python streams such a transaction and keeps no copy to repeat. The session repeated refused rows only after it had staged a chunk,
  and stages none below 4 MiB.
- **Fix:** the stream's first part has the client's timeout as `overload_timeout_ms`, and the session repeats refused rows for that long.
  The session's own timeout would not do: 2 MiB take 20 s at 100 KiB/s.
- **Cost:** a field in `CommitRequest`, which an older session ignores. A waiting stream keeps its share of the session's limits.
- **Test:** `test_retry_stream_at_write_rate`.

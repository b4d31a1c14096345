# A Python transaction above 1 MiB does not wait for a write rate (open)

- **Found by** a developer of an earlier fix of write rates.
- **Symptom:** at a saturated write rate, a transaction of 1 to 4 MiB raises `OverloadedError` at once, without effect. A larger one can fail after
  the session's timeout, whatever the client's is.
- **Cause:** Python streams such a transaction and keeps no copy to repeat. The session repeats refused rows only after it has staged a chunk,
  and stages none below 4 MiB.
- **Attempt:** in `cfe41a0`, the session repeated refused rows for the client's timeout. It was reverted, since a tester found that 40 waiting streams
  filled the session's request budget, so that the streams of tenants without a quota failed.
- **Test:** `test_retry_stream_at_write_rate` is expected to fail.

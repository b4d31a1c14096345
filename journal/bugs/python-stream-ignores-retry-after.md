# A Python transaction above 1 MiB did not wait for a write rate

- **Found by** a developer of an earlier fix of write rates.
- **Symptom:** at a saturated write rate, a transaction of 1 to 4 MiB raised `OverloadedError` at once, without effect. So did a larger one whose first chunk was refused.
- **Cause:** Python streams such a transaction, and kept no copy to repeat. The session repeats refused rows only after it has staged a chunk,
  and stages none below 4 MiB.
- **Failed attempt:** in `cfe41a0`, the session repeated refused rows for the client's timeout. It was reverted, since a tester found that 40 waiting streams
  filled the session's request budget, so that the streams of tenants without a quota failed.
- **Fix:** Python keeps the first 16 MiB, and repeats the stream until its timeout. So the wait takes the client's memory, and none of the session's.
  Beyond that size the session has stored a chunk, and waits by itself.
- **Cost:** up to 16 MiB for each open transaction, and an upload for each repeat.
- **Tests:** `test_retry_stream_at_write_rate` and `test_repeat_large_transaction_through_second_session`.

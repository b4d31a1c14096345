# A stream stayed idle long after its write rate was raised

- **Found by** a tester of the core.
- **Symptom.** With a timeout of 2 s, `jovial commit` neither committed nor failed for 73 s.
- **Cause.** The stream slept for the whole `retry_after`. The [earlier fix](sleep-outlasts-removed-write-rate.md) of that mistake had missed it.
- **Fix.** It sleeps for `Error::get_retry_delay`. Its deadline includes the first `retry_after`, now also if another failure came first.
- **Cost.** A refused batch is sent again every 5 s.
- **Test.** `test_resume_stream_when_write_rate_is_raised`.

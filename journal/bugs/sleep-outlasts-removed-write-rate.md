# A view stayed stalled after its write rate was removed

- **Found by** a tester of the clients. Release 0.4.0 has it too.
- **Symptom.** After a commit of 1 MB at 1 KiB/s and the removal of the rate, reads of a view timed out for 16 minutes.
- **Cause.** The view slept for the whole `retry_after`. So did staged writes, resends, the client's queues, the services' retries, imports,
  restores and the Python client.
- **Fix.** All sleep for at most 5 s, through `Error::get_retry_delay`. The whole `retry_after` still decides whether a deadline can be met.
- **Cost.** A refused request is repeated every 5 s.
- **Tests.** `resume_appends_when_write_rate_is_removed` and `test_retry_before_long_retry_after_ends`.

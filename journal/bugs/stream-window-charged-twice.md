# A tenant got half as many commit streams as before

- **Found by** a tester of the clients. The fix for [throttled streams](throttled-streams-block-connection.md) caused it.
- **Symptom:** 9 of 24 open Python transactions of 1.1 MiB raised `OverloadedError`.
- **Cause:** a stream was charged for its window, and again for the bytes that came through it.
- **Fix:** it is charged the larger of the two.
- **Test:** `test_admit_parallel_streams_of_tenant`.

# A Python listen on an idle source did not fail over

- **Found by** a tester of recent fixes.
- **Symptom:** if its session stopped 30 s after a listen had started without a message, it raised `UnavailableError` although
  another session was up.
- **Cause:** the timeout for the start ran until the first message, which needs an advance of the upper.
- **Fix:** the session confirms the start with a response header. The failure of a listen that has it gets a new timeout.
- **Cost:** it needs both the new client and the new session.
- **Test:** `test_resume_listen_that_was_idle_for_longer_than_timeout`.

# A standby waited 14 s after its session's SIGTERM

- **Found by:** a tester of recent fixes, as a regression of [write-passes-reported-fence.md](write-passes-reported-fence.md)
- **Symptom:** Python's `campaign` raised `FencedError` only when the lease had expired.
- **Cause:** The session answered `unavailable`, since it had not closed the lease yet, and then exited. So nothing could report the end.
- **Fix:** At its shutdown, a session closes the lease of each waiting campaign, and answers `fenced` if that has ended within 1 s. `CloseLease` gets the same second.
  Python takes that answer for the end, so `close` does not wait either.
- **Cost:** A candidate's lease is closed at the start of the drain, and not after it.
- **Test:** `test_end_lease_of_candidate_at_shutdown_of_its_session`

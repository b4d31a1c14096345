# The benchmark gave a repeated call a new timeout

- **Found by:** a tester of the limits, in 0.6.0.
- **Symptom:** Commits took up to 66 s at a timeout of 30, and some of them counted as successes.
- **Cause:** Each repeat after `overloaded`, after the end of a lease, or after the wait for an earlier append began a whole timeout.
- **Fix:** An operation has one deadline, and each call gets the time that remains. Refused calls are still repeated until then.
- **Cost:** What succeeded only after its deadline now fails, so counts of failures are not comparable with earlier ones.
- **Test:** `end_repeated_calls_at_deadline_of_operation`.

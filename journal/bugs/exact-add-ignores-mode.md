# `ReadHold::add` granted an `Exact` hold that was not readable

- **Found by** a tester of recent fixes.
- **Symptom:** a set held a source as `Skippable`, or at a lower time. `add` with `Exact` succeeded, the writer skipped that time,
  and the read was `compacted`. So it was if one call listed the source twice, and `AtLeast` did not stop the writer either.
- **Cause:** `add` sent nothing for a collection that the set had, and only the lowest time of any other.
- **Fix:** it sends the acquire again, so that the store checks the time and records the mode. For a time above the logged hold,
  `Exact` waits for the source to pass it.
- **Cost:** that request and that wait. If the request times out and arrives after a downgrade, compaction waits for the next one.
- **Tests:** `protect_skippable_hold_that_is_added_in_another_mode`, `grant_exact_timestamp_above_kept_hold_only_if_it_is_readable`.

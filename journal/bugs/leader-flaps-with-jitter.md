# A distant leader whose round trip varied was deposed again and again

- **Found by:** a tester of the [fix for short timeouts](short-timeouts-fail-beside-slow-node.md), which made it more frequent
- **Symptom:** With a round trip of 100 to 280 ms, each group had 3 to 9 term changes in 50 s. Commits stalled for up to 1.6 s, and none failed.
- **Cause:** One measurement under 125 ms returned the leadership to the preferred leader, and the next burst took it away.
- **Fix:** It returns only after 2 s without a slower measurement.
- **Cost:** A node whose links have recovered gets its leaderships back 2 s later.
- **Test:** `keep_leadership_from_distant_voter_whose_round_trip_falls_briefly`.

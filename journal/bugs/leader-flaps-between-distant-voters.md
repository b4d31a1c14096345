# A leadership alternated between two distant voters

- **Found by:** a tester of slow links
- **Symptom:** Among five voters, the preferred leader had a round trip of 320 ms, the next in campaign order 130 ms, and three were local.
  The authority went through 6 to 11 terms in 20 to 30 s. Commits stalled for at most 0.5 s, and none failed.
- **Cause:** A [slow leader](leader-below-slow-threshold.md) steps down by comparison with the fastest quorum, but got the leadership back
  by comparison with the current leader alone. The voter at 130 ms won the election and transferred the leadership back.
- **Fix:** `Leader::is_slower` also compares the successor with a quorum of the active followers.
- **Cost:** A preferred leader whose excess over that quorum is 125 to 250 ms gets nothing back from a leader at a medium distance either.
- **Test:** `keep_leadership_from_distant_voter_if_its_successor_is_at_a_medium_distance`

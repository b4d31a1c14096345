# With slow syncs on every voter, elections did not finish

- **Found by:** a variation of the test for [a latest read on a slow partition](latest-read-never-catches-up.md)
- **Symptom:** With every sync on all three nodes delayed by 600 ms, reads and commits timed out, and the catalog had no leader in term 19.
- **Causes:** A vote waits for a sync on the candidate and then for one on the voter. After 500 ms a new campaign discarded the votes.
  Elections began without a failure, since a node counts as healthy between two stalled syncs, and the others transferred leaderships to it.
- **Fix:**
  - A candidate goes on counting the votes of its term during its next pre-vote.
  - A replica whose vote is not synced neither sends nor answers pre-votes. Its timeout begins after that sync, and grows by twice the
    sync's duration, to at most 4 s. Among five voters, rival candidates would otherwise be a quorum for the next term.
  - A stalled sync moves leaderships only to a node that has been healthy for 2 s.
- **Result:** On real processes with that delay, no term changes and a read takes 3.6 s. Across the loss of a node, the longest took 14 s.
- **Rejected:** Doubling the timeout after each failed election. It needs several failures first, each of two slow syncs.
- **Cost:** A node with a stalled sync keeps its leaderships up to 2 s longer if every other voter has just been unhealthy.
- **Tests:** `elect_leader_while_every_sync_is_slow`, `elect_leader_whose_quorum_needs_a_voter_with_slow_syncs`,
  `keep_leader_while_every_sync_is_slow` and `grey::read_latest_after_failover_while_every_sync_takes_600_ms`.

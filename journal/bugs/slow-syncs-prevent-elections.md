# With slow syncs on every voter, elections do not finish (open)

- **Found by:** a variation of the test for [a latest read on a slow partition](latest-read-never-catches-up.md)
- **Symptom:** With every sync on all three nodes delayed by 600 ms, a latest read timed out after 60 s. With 470 ms it succeeded.
  After 15 s the catalog had no leader, in term 7. Nothing is lost or answered wrongly.
- **Causes:** A vote waits for a sync on the candidate and then for one on the voter, and the log syncs twice for each. The election's
  timeout does not grow with them, so a new campaign discards the votes. Elections begin without a failure, since a node counts as
  healthy between two stalled syncs, and the others transfer leaderships to it.
- **Test:** `elect_leader_while_every_sync_takes_over_a_second` is expected to fail. It shows the first cause.

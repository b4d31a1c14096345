# A turn outlasted its commit by up to 4.75 s

- **Found by:** the simulator, with `--profile single-fault --fault low-bandwidth`
- **Symptom:** After a `read_then_write` on several partitions had committed, other writers of its table were aborted for 4.7 s. Nothing is lost
  or answered wrongly. The fault only made an earlier attempt slow, so that the turn was extended.
- **Cause:** A leader ended the turn when it proposed the `Decide`, and looked for the transaction only among the applied votes. A follower
  reports a vote one message before the leader can apply it, so the `Decide` can arrive first. The client releases no turn after a commit.
- **Fix:** The leader also looks among the commands in flight.
- **Cost:** A `Decide` without an applied vote scans those commands.
- **Test:** [Locks](../hot-keys.md) have replaced turns. `release_lock_at_decision_that_precedes_applied_vote`.

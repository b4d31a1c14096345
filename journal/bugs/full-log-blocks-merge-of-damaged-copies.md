# A full log kept two damaged replicas from merging their copies

- **Found by:** the simulator, in one seed with a log of 4 KiB, after a change of timing
- **Symptom:** Two replicas were corrupt and the third was wiped. The group never recovered. Nothing was lost.
- **Cause:** A merge needs both copies at one checkpoint. The follower's log ended two entries before the leader's checkpoint. A corrupt
  replica cannot truncate, so its log stayed full, and it dropped every append.
- **Fix:** A corrupt replica accepts appends that start below a corrupt peer's checkpoint, however full its log is.
- **Cost:** Its log can exceed the budget by the entries up to that checkpoint.
- **Tests:** `accept_entries_up_to_the_checkpoint_of_a_damaged_peer_despite_a_full_log` and `converge_after_a_sole_damaged_copy_is_readable_again`.

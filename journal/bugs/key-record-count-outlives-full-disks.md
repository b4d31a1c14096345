# The count of key records did not restart when the partition had space

- **Found by:** a tester of restores and full disks
- **Symptom:** A tenant used its 1,000 key records on nearly full disks. The disks got space and filled again, and its first `GetOutcome` was `overloaded`.
- **Cause:** A node reset a partition's counts only when it received rows as that partition's leader.
- **Fix:** The periodic check of timeouts resets them instead, on followers too, for each partition that has space or has left the node.
- **Cost:** A follower judges by its own disk and a majority's. If a partition refuses rows only because it needs a nearly full replica,
  a node's count also restarts when it loses the leadership.
- **Test:** `reset_key_record_counts_without_a_write_when_the_partition_has_space`

# An aborted snapshot transfer restarted a catch-up repeatedly

- **Found by:** a tester of recovery
- **Symptom:** A wiped follower needed 9 transfers while a table of its partition was loaded faster than `--snapshot-rate` and dropped every 20 s.
- **Cause:** The leader requires its archive from a follower's second snapshot on. Every failed transfer reset that count, including one
  that the sender aborted in favor of a smaller snapshot. The next snapshot's archive was then optional, and was dropped.
- **Fix:** A failed transfer subtracts only itself. Two consecutive failures still reset the count, so that a follower that accepts no
  snapshot does not keep the archive required.
- **Cost:** The archive may stay required for one more transfer. Disk space still limits it.
- **Test:** `keep_snapshot_count_unless_two_consecutive_transfers_fail`

# Dropped rows filled a freed follower's disk again

- **Found by:** a regression script that fills a follower's disk, in 3 of 28 runs
- **Symptom:** Another node was killed as soon as a drop had freed the full disk. Commits 2 s later were `overloaded` for about a second.
- **Cause:** A leader requested no checkpoint for a drop while both compaction threads were busy, which lasted up to 8 s. Meanwhile it offered
  its old snapshot. Once other partitions had freed space, the follower took 160 to 180 MB of dropped rows, and was full again until it had
  applied the drop. A running transfer also outlived a newer checkpoint, and so did an archive of dropped rows, whose size was checked only when it grew.
- **Fix:** A large drop causes its checkpoint while merges run, too. A transfer starts again if a newer snapshot has less than half of its unsent
  bytes. The archive's limit also applies when it is read.
- **Cost:** A restarted transfer waits for the usual retry. A follower can still receive dropped rows until the leader's checkpoint, for about a second,
  or until its merge if they share files with live ones.
- **Test:** `checkpoint_a_large_drop_while_every_compaction_thread_is_busy`, `abort_a_snapshot_transfer_whose_rows_were_dropped` and
  `drop_archive_that_exceeds_a_snapshot_after_a_drop`. `finish_a_snapshot_transfer_whose_sender_has_lost_its_replica` guards the last copy.

# A recovered catalog forgot the ahead intervals of a restored backup

- **Found by:** a review of [the fix for dropped sources](catalog-recovery-forgets-ahead-intervals.md)
- **Symptom:** A restore finished while one replica of the catalog was down. After `recover quorum` from that replica, a new collection with the
  name of one of the backup's closed sources answered at a time that the source had answered for in advance.
- **Cause:** Only a quorum of the catalog had the intervals. No partition has one until its name is created.
- **Fix:** `init --from-backup`, and a restore that brings intervals from another cluster, wait until every replica of the catalog has them.
  The restore does so before its publication, and also before its first change, to fail early. A copy in a partition would not do: with three nodes,
  the survivor misses that too.
- **Cost:** Such a restore fails at its timeout while a replica of the catalog is down. That excludes the backup of `init --from-backup`, a backup
  without intervals, and the cluster's own, unless 0.4.0 or earlier wrote it.
- **Tests:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `restore_closed_sources_without_one_node_after_init_from_backup` and `refuse_future_time_of_earlier_history_after_each_replacement`.

# A recovered catalog forgot the times that a dropped source had answered for

- **Found by:** a tester of backup and recovery.
- **Symptom:** While the catalog's survivor was down, a closed source was read 8 s ahead, dropped, and created again as a table. After `recover quorum`, a read at that timestamp returned the table's rows.
- **Cause:** Only the catalog kept the interval once it had removed the source. A recovery also ignored the intervals that it still had when it adopted a successor. A vouch, and a creation after the recovery, had the same fault.
- **Fix:** Each partition keeps the intervals of the sources that it deletes and of the successors that it creates: the latest 4,096, and one merged interval per tenant for the rest. It reports them to a recovering catalog, with those of its stored sources that are dropped or whose drop it may have lost. The catalog records those whose removal it lacks, and gives them to the entries that it adopts.
- **Tests:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `treat_name_of_dropped_source_as_used_after_recovery` and `keep_name_of_removed_source_recent_across_recovery`.
- **Cost:** A recovered interval extends to the source's upper, even if nothing was read there. If the catalog has lost the creation of a collection whose interval was merged, each later collection of that tenant needs the history version in the merged interval.
- **Related:** No partition has an interval that came from a backup, so [a restore waits for every replica](catalog-recovery-loses-restore.md).

# A recovery served a partial transaction if the catalog had lost the table's moves too

- **Found by:** exploratory testing of the operator's tools
- **Symptom:** A node was replaced. A table then moved away, shared a transaction, and moved back. Its partition and the catalog were both
  rebuilt from the replaced node. `recover quorum` named no table, and a read showed one part of the transaction, in 2 of 2 runs.
- **Cause:** Only the catalog's `arrival` showed that the copy was outdated. The intact partition in between kept nothing of a table that had left.
- **Fix:** Each partition keeps one timestamp, the latest write to any table whose copy it removed after a move. The command passes the maximum
  to the rebuilt partitions. One whose lost interval starts at or below it refuses all its tables until `recover accept`. A frozen copy is also
  compared by its freeze time. The rule uses neither the catalog nor move counts, whose special cases caused the earlier bugs of this kind.
- **Rejected:** Refusing every table whenever the catalog is rebuilt, which would include every recovery of three nodes, even without a move.
- **Cost:** One table that was written and then moved in the lost interval makes all tables of the rebuilt partition refused, although most are complete.
  One more timestamp in checkpoints of version 3, in the entry that resumes a partition, and in two admin messages.
- **Not covered:** The rule applies to rebuilt partitions only. An intact partition that had no quorum during several moves may keep an outdated
  frozen copy, which a rebuilt catalog adopts if every later copy is lost. This comes from the code, and was not reproduced.
- **Tests:** `refuse_every_collection_of_a_rebuilt_partition_until_it_is_accepted`, `refuse_every_table_if_the_only_copy_of_a_moved_one_may_be_lost` and
  `refuse_a_frozen_copy_of_an_intact_partition_that_the_catalog_adopts`

This rule was replaced by [the refusal of all that a recovery rebuilds](../forced-recovery.md).

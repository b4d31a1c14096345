# Two nodes that died just after they joined left partitions without a leader

**Found by** a tester of the operator's tools, with a scale-out from six to nine nodes of which two were killed after 2.2 s.

**Symptoms.** The partitions that the balancer had just added never elected a leader, even after the two nodes were removed. They had no collection, but backups wait for every partition.

**Cause.** A majority [starts such a partition](lost-founder.md), and one voter of three is none. Repair needs a leader.

**Fix.** Once the other initial voters have been removed from the cluster, the last one asks the catalog whether the partition is unused, as before, and makes itself the only voter.
Its term rises by 2¹⁹, which is no forced recovery for the partition's history. As after one, writes wait for a second voter. If all three were removed, the catalog names other initial voters.

The removed voters may have elected a leader that never reported, and may return. A node therefore answers no message of an earlier term from a node that its topology lacks.
Otherwise they would learn the new term, elect a leader above it, and make the survivor discard its replica. A node that finds itself removed takes no new targets either.

**Rejected.**

- Starting again as soon as the nodes count as dead. They could then return as members, and each message would need to name the start that it belongs to.
- Adding partitions only on nodes that have just reported. That shortens the window from 1.7 s to 0.5 s, and repairs nothing.

**Cost,** counted. One binary search of the topology for each batch of Raft's messages.

**Tests.** `test_repair_new_partitions_after_aborted_scale_out` on real processes. `keep_a_restarted_group_when_its_removed_voters_return` and
`start_a_new_partition_elsewhere_once_all_its_nodes_are_removed` in `jovial-core`.

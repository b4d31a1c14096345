# A node that died just after it joined left partitions without a leader

- **Found by:** a tester of the core, and one of the operator's tools
- **Symptom:** Status stayed `unavailable` after the node's removal. Backups, drains and readiness failed on healthy nodes.
- **Cause:** The balancer added partitions on a node that still counted as live. A first election needs every voter, and
  repair needs a leader.
- **Fix:** A founder that misses another asks the catalog for the partitions that have never been given a collection. The read
  is linearizable and bound to the process, so the founder's disk has forgotten nothing that matters, and it vouches for its replica.
  A trusted majority then elects, and the ordinary repair replaces the dead node. The rule of the first election is unchanged.
- **Rejected:** A mark in the topology would also reach a wiped node with an outdated one. New voters could conflict with a
  leader that has not reported yet.
- **Cost:** A founder that returns after that election recovers as a stale replica.
- **Test:** `start_new_partitions_without_a_node_that_died_after_it_joined` in `tests/failures`, and
  `name_unused_partitions_only_with_a_quorum` in `jovial-core`. The simulator's operator no longer recovers such a partition.

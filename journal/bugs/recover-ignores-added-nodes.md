# `recover quorum` ignored newer nodes and partitions

**Found by** a tester of disks. The forgotten partitions were also a documented gap.

**Symptoms.** A node that had been down for a rebuild returned for a recovery. Every group was rebuilt from it, and the node that had
replaced it, with all later commits, was told that it had been removed. In another run, a table reverted to its contents before a
move, because the forced catalog did not know the partition that it had moved to.

**Cause.** Recovery trusted one node's topology. Without a catalog, a node told a newer topology only to those that asked it. The
command planned from whichever it was given, and the forced catalog kept its own.

**Fix.** Nodes exchange topologies in both directions. The command takes the newest of any node or seed, and forces the catalog only
once every node has that one. The catalog's first entry adopts it, so it asks every partition and reissues no group id.

**Tests.** `rebuild_from_a_node_that_the_returning_one_does_not_know` and `keep_the_nodes_that_a_forced_catalog_had_missed`.

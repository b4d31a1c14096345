# A node whose peers had all been replaced never rejoined

**Found by** a tester of disks.

**Symptoms.** It stayed `dead`, although its `--join` named the new nodes.

**Cause.** A node with a saved topology asked only the nodes in it.

**Fix.** While the catalog does not answer, a member asks its seeds for the topology every 2 s.

**Test.** `find_the_cluster_through_seeds_when_the_saved_nodes_do_not_answer`.

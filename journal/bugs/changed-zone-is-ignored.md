# A restart with another `--zone` changed nothing

**Found by** a tester of large clusters.

**Symptoms.** After a rolling restart that added zones to 12 nodes, the loss of one of those zones stopped the authority. No log or status mentioned the option.

**Cause.** Only a node that the topology lacked registered itself, although the catalog could change a known node's zone.

**Fix.** A node that follows the catalog compares its option with its entry every 2 s, and registers again if they differ. The balancer then spreads the replicas. A node without the option keeps its zone, as before.

**Cost.** One entry in the catalog for each change.

**Test.** `record_the_zone_of_a_restarted_node`.

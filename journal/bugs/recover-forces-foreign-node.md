# `recover quorum` forced a node of another cluster

**Found by** a tester of the operator's tools.

**Symptoms.** A lost node's address had passed to another cluster. The command forced that cluster's groups, which lost a commit, and
reported success while its own cluster was down.

**Cause.** It compared no node's identity with the topology, and did not pin its requests to the cluster.

**Fix.** It refuses a node with another cluster id or node id, and pins the request that forces.

**Test.** `refuse_a_node_of_another_cluster_at_a_lost_address`.

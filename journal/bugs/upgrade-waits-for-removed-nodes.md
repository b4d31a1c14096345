# A node that returned after an upgrade waited for removed nodes

**Found by** a tester of the operator's tools.

**Symptoms.** A node was down while most of its peers were replaced and the cluster was upgraded. With the new binary and a correct `--join`, it
logged that the upgrade of its directory waits for the removed addresses, and never became ready.

**Cause.** The check of the other nodes' releases trusted the saved topology. For the same reason, a node that had lost that file checked no node at all.

**Fix.** Before each check, the node asks its seeds and its known peers for a newer topology. Without a saved one, it first obtains one as at any other start.

**Tests.** `upgrade_directory_whose_saved_topology_lists_removed_nodes`, and the case without a topology in
`upgrade_directory_only_when_releases_of_other_nodes_are_known`.

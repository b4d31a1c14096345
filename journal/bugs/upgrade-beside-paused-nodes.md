# A node upgraded its directory beside paused old nodes

**Found by** a tester of the operator's tools: with the old nodes paused for 12 s, a new one marked its directory, which the old binary then refused.

**Cause.** A timeout counted as a stopped node.

**Fix.** The node waits while another accepts connections without answering, and until half of the nodes run the new release, since it may be the one that is
cut off. **Cost:** a paused node delays an upgrade until it is stopped or resumed.

**Test:** `upgrade_directory_only_when_releases_of_other_nodes_are_known`.

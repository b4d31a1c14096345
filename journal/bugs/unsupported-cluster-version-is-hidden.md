# A cluster of version 5 was taken for one of version 6

**Found by** a tester of upgrades, on a build that had only begun cluster version 7.

**Symptoms.** Against release 0.6.0 on data that was never finalized, the new command reported version 6, and its `upgrade finalize` sent nothing. A blank new node
joined, ignored every chunked message, and prevented the finalization.

**Cause.** `Topology::get_cluster_version` returns at least the oldest supported version, since an upgrade with an outage raises it without a finalization. A node of 0.6.0
accepts the new binary's connections, so the handshake no longer tells the two cases apart.

**Fix.** The command takes the version from the nodes. A node that joins, or that upgrades its directory, asks the others for theirs, and exits if one is unsupported.

**Test.** `refuse_to_join_an_unfinalized_cluster_of_the_previous_release`, with the previous binary on the archive of version 5.

**Cost.** None.

# A forced partition lost the hold of a live lease

**Found by** a tester of the operator's tools.

**Symptoms.** Five nodes lost two disks, so the authority survived. A partition's survivor lacked a hold, its owner was never told, and the
held data was compacted.

**Cause.** Only a forced authority fenced leases. The outcomes of a lease's writes were lost in the same way, so a resend could apply twice.

**Fix.** Before it forces a partition, the command revokes every lease and waits until all have ended. Until then the partition has no
leader, so no newer lease can have anything there.

**Cost.** Up to 10 s more, if clients were not stopped.

**Test.** `fence_leases_when_only_partitions_are_rebuilt`.

# `status` was healthy while rebuilt partitions refused everything

**Found by** a tester of recovery.

**Symptoms.** `recover quorum` was interrupted after it had forced the groups. Reads and commits were `unavailable`, but `status --check` and `ready` succeeded.

**Cause.** No node reported that a partition waits for the end of that command.

**Fix.** Such a partition is `unavailable` in the status, which says to repeat the command, and its nodes are not ready.

**Cost.** None.

**Test.** `refuse_a_rebuilt_partition_until_an_interrupted_recovery_is_repeated`.

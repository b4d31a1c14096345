# `recover quorum` hid groups without a replica, and reported `unavailable` after acting

**Found by** a tester of the operator's tools.

**Symptoms.** The plan listed only the groups to rebuild. After they had been forced for good, the command failed as `unavailable`, which
promises no effect, because others had no replica.

**Cause.** Those groups were reported only when nothing was left to force, and no error depended on what had been done.

**Fix.** The plan names them, and every failure after the first change is `indeterminate`.

**Test.** `name_groups_without_a_replica_before_and_after_acting`.

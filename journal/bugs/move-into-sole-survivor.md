# A move put a table on the one disk of a recovered partition

**Found by** a tester of the operator's tools.

**Symptoms.** After `recover quorum`, a partition with one voter refused commits but accepted a move, and the origin deleted its three copies. The loss
of that disk then lost the table. Meanwhile `jovial status` said `healthy`.

**Cause.** Only clients' requests waited for a second copy. The status compared the healthy voters with the present ones, not with the placement.

**Fix.** Such a partition fails the move, and lets no origin of an earlier move delete its copy. A group with fewer voters than its placement is `degraded`.

**Tests.** `acknowledge_no_write_on_the_last_disk_alone` and `report_a_group_with_fewer_voters_than_its_placement`.

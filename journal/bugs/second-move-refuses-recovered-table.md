# Two moves after a recovery made a readable table refused

**Found by** a tester of recovery.

**Symptoms.** After `recover quorum`, a node was added. A table moved to one of its partitions and then to an older one, and was `unavailable` until
`recover accept`.

**Cause.** The destination decided whether the table's last write had survived a loss of its origin, and a new partition knows of no loss.

**Fix.** The origin decides that, and sends the result with the last page.

**Cost.** None.

**Test.** `keep_a_table_readable_that_moves_to_a_partition_without_the_lost_interval`.

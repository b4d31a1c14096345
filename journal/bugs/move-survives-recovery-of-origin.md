# A move survived `recover quorum` of its origin, and published part of a lost transaction

**Found by** a tester of recovery.

**Symptoms.** A transaction wrote 3,000 rows to each of 40 tables while a voter was down. During their move, the origin's other disks were lost.
After the recovery, one or two tables had some of those rows, and all were readable.

**Cause.** A forced origin failed only the moves that it knew. It learned this one from the catalog afterwards, and the destination went on from
its cursor, with its pages of the lost history.

**Fix.** A partition that records a lost interval fails its unfinished imports from that origin, which sends no page until all have recorded it.

**Cost.** Those moves must be repeated.

**Test.** `fail_an_unfinished_import_whose_origin_has_lost_an_interval`.

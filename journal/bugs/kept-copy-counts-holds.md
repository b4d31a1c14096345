# `jovial_holds` counted the holds of a moved collection twice

**Found by** a review of the fix of [kept-copy-raises-compaction-lag.md](kept-copy-raises-compaction-lag.md).

**Symptoms.** While a former owner kept its copy of a moved collection, both partitions counted its holds, and the sum exceeded `hold list`.

**Cause.** The count included the holds on frozen copies.

**Fix.** It leaves them out, as `hold list` does.

**Test.** `count_a_hold_only_at_the_partition_that_serves_its_table`.

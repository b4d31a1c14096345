# A partition without an intact replica was reported as lagging, and got new tenants

**Found by** a tester of the operator's tools.

**Symptoms.** One block was damaged on all three replicas. `jovial status` said that two nodes had to catch up. A new tenant was placed in
that partition, and could not read its commits.

**Cause.** The status counted a corrupt follower as lagging and a corrupt leader as healthy, and so did the leader's report to the catalog.

**Fix.** The status lists `corrupt_voters`, and names the corruption. A corrupt leader does not report itself as healthy. The catalog logs the
partitions without a healthy voter, and places no collection there, for a new tenant or an existing one.

**Cost.** A tenant that creates a collection meanwhile continues in another partition, so its transactions may span two.

**Tests.** `report_and_avoid_a_partition_whose_replicas_all_lack_a_row_until_its_table_is_dropped` and `count_survivable_failures`.

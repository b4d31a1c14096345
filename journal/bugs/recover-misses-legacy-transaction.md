# `recover quorum` left a transaction from before the upgrade readable in part

**Found by** a review of the fix of [recover-leaves-partial-transaction.md](recover-leaves-partial-transaction.md).

**Symptoms.** A node is down, and 0.4.0 commits a transaction on two partitions. After the upgrade, one of them is rebuilt from that node.
The table with the other part was neither named nor refused.

**Cause.** Earlier releases did not record which partitions a commit shared.

**Fix.** A table's last commit under an earlier release counts as shared with every partition.

**Cost.** If a lost interval begins before the upgrade, every table that was written between its start and the upgrade is refused until it is accepted.

**Not covered.** A recovery that an earlier release completed recorded no interval, so the upgrade does not refuse what that one left.

**Test.** `refuse_a_table_whose_lost_commit_precedes_the_upgrade`.

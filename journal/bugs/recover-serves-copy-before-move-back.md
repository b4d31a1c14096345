# A forced partition served a copy from before a table left and returned

**Found by** exploratory testing of recovery.

**Symptoms.** While a voter was down and replaced, a table moved away, shared a transaction with another table, and moved back. All three current disks
were lost. After a recovery from the replaced voter, both tables were readable, and only one had the transaction.

**Cause.** The other table had recorded its commit as shared with the intermediate partition, which lost nothing.

**Fix.** A copy that is older than the table's last arrival in the catalog is named and refused until `jovial recover accept`.

**Cost.** It is refused even if nothing was written to it elsewhere.

**Tests.** `refuse_every_collection_of_a_rebuilt_partition_until_it_is_accepted` and `name_a_table_once_whose_survivor_missed_its_move_and_return`.

This rule was replaced by [the refusal of all that a recovery rebuilds](../forced-recovery.md).

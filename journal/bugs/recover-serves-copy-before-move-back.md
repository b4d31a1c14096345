# A forced partition served a copy from before a table left and returned

**Found by** exploratory testing of recovery.

**Symptoms.** While a voter was down and replaced, a table moved away, shared a transaction with another table, and moved back. All three current disks
were lost. After a recovery from the replaced voter, both tables were readable, and only one had the transaction.

**Cause.** The other table had recorded its commit as shared with the intermediate partition, which lost nothing.

**Fix.** A copy that is older than the table's last arrival in the catalog is named and refused until `jovial recover accept`.

**Cost.** It is refused even if nothing was written to it elsewhere.

**Test.** `refuse_a_copy_from_before_the_table_left_and_returned`.

This rule and its tests were replaced by [the refusal of all that a recovery rebuilds](../forced-recovery.md).

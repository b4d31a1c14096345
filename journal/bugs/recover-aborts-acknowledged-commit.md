# A table on intact disks lost an acknowledged commit, and was not named

**Found by** a tester of recoveries.

**Symptoms.** All nodes were killed under load, and one cell lost two disks. After `recover quorum`, 7 to 16 tables of the other cell were served without a commit.

**Cause.** A commit is acknowledged before its decision is logged. The intact partition asked the rebuilt one, which had lost its yes vote and logged a no. Only a commit left evidence.

**Fix.** A suspended partition reveals no vote against a transaction, not even one from its own log, which a stale leader may have written. So those transactions are still
undecided when the others record the loss, and each then counts as a shared commit. Recording every abort instead would let a later one overwrite the evidence.

**Cost.** A table is also refused if a transaction with the lost partition was only attempted during the outage. Its upper waits until the command has resumed that partition.

**Tests.** `refuse_a_table_whose_undecided_transaction_a_rebuilt_partition_aborts`, and the simulator's profile `partial-recovery`.

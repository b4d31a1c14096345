# `recover quorum` left a transaction readable in part

**Found by** a review of the documented caveats.

**Symptoms.** A transaction wrote to two partitions, and only lost disks had one of its parts. Reads of that partition in the lost interval were refused,
but later reads showed the other part alone. The command only named the tables.

**Cause.** A part is acknowledged on two disks of three. When those two are lost, its rows exist nowhere.

**Fix.** The surviving parts are refused, so the transaction is in no readable table. Each table keeps its latest commit timestamp with each other
partition, across moves, and each partition keeps the intervals that it lost.

1. A forced partition refuses all requests and moves, and reports no lost import, after which a former owner would serve.
2. The command logs the intervals in every partition. A table with a shared commit in one is refused from the interval's end on. That is
   computed from the two records, so it also covers a transaction that is decided later, and a table that arrives later.
3. The forced partition resumes, and extends its tables' gaps to that moment. Until step 2 the others served their parts, and views computed from them.

`jovial recover accept` ends the refusal of a table. An interrupted command leaves the forced partition refusing, until it is repeated.

**Why the transaction cannot be made whole.** Take two histories that differ only in the rows that the transaction wrote to the lost partition. The
remaining disks are the same in both, so no procedure can restore those rows. What is left is to remove the other part or to refuse it:

| Option | Verdict |
|---|---|
| Acknowledge only on every voter | One stopped node would stop all transactions across partitions |
| Log every part in every participant, and redo the lost one | The copies must stay until every voter has them, which is without bound while a node is down. And the redone part may retract a row whose insertion, on that partition alone, is lost |
| Undo the surviving part | It needs the same unbounded history, deletes acknowledged rows from intact disks, and later transactions may have read or retracted them |
| Put every partition back to the survivor's last entry | It is usually compacted. A restore of a backup gives such a state |
| Refuse the forced partition's tables instead | Nobody knows which of them the transaction wrote, so all its tenants would stop |

**Cost.** A rebuilt partition serves reads only at the end of the command, up to 30 s later. The command may refuse too many tables: one whose
transaction the survivor had without knowing it as committed, or one that left the partition during the lost interval.

**Not covered.** A transaction that survives whole may depend on one that is lost whole.

**Holds.** No live hold is lost: the command [ends every lease](recover-loses-live-hold.md) before it forces a partition, and the partition grants no hold
before its gaps are final.

**Tests.** `refuse_the_rest_of_a_lost_transaction_until_it_is_accepted` replaces the expected failure, which demanded that both tables be readable and equal.
Also `refuse_a_rebuilt_partition_until_an_interrupted_recovery_is_repeated`, `name_the_table_that_has_part_of_a_lost_transaction`, the last tests of
`partition/tests/history.rs`, and the simulator's `recovery` profile, which compares the tables that stay readable.

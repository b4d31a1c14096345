# `recover quorum` can leave a transaction in part (open)

**Found by** a review of the documented caveats.

**Symptoms.** A transaction wrote to two partitions, and only lost disks had one of its parts. Reads of that partition in the lost interval are refused,
but later reads show the other part alone.

**Cause.** A part is acknowledged on two disks of three. When those two are lost, its rows exist nowhere.

**What is done.** The affected tables are detected. Each table keeps its latest commit timestamp with each other partition, across moves, and each partition
keeps the intervals that it lost. `recover quorum` compares them, and names every table with such a commit. It may name too many: a table whose transaction
the survivor had without knowing it as committed, or that a client wrote again during the command. A repeat of the command misses a table that has had
another commit with that partition since. It costs about 10 bytes of a checkpoint for each table and partition that have shared a commit.

**Why it stays open.** These were compared by reasoning, and none was built:

| Option | Verdict |
|---|---|
| Acknowledge only on every voter | One stopped node would stop all transactions across partitions |
| Log every part in every participant, and redo the lost one | The copies must stay until every voter has them, which is without bound while a node is down. And the redone part may retract a row whose insertion, on that partition alone, is lost |
| Undo the surviving part | It needs the same unbounded history, deletes acknowledged rows from intact disks, and later transactions may have read or retracted them |
| Put every partition back to the survivor's last entry | The only consistent state, but it is usually compacted. A restore of a backup gives such a state |
| Refuse reads of the named tables | Only the application can repair them, and it must read them to do so. The refusal would end with a second `--accept-risk`, at a time when the clients are stopped anyway |

**Tests.** `name_the_table_that_has_part_of_a_lost_transaction`, `begin_a_lost_interval_at_the_lowest_undecided_vote` and
`list_the_commits_that_a_table_shares_with_a_participant_or_its_origin`. `keep_a_transaction_whole_when_one_partition_is_rebuilt` is expected to fail.

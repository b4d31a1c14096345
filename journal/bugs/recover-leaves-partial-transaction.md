# `recover quorum` can leave a transaction in part (open)

**Found by** a review of the documented caveats.

**Symptoms.** A transaction wrote to two partitions, and only lost disks had one of its parts. Reads of that partition in the lost interval are refused,
but later reads show the other part alone.

**Why there is no fix.** The lost part's rows exist nowhere, so the transaction cannot be completed. Nor can it be undone: once a transaction is settled, a
partition keeps its rows and not its participants, and compaction merges them with others. Later transactions may also have read it. The only consistent
state would be every partition as of the survivor's last entry, which discards all that intact partitions acknowledged since, and is usually compacted.
That state is what a restore of a backup gives. The command names the risk, and does nothing without `--accept-risk`.

**Test.** `keep_a_transaction_whole_when_one_partition_is_rebuilt`, which is expected to fail.

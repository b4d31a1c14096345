# Keys that a forced recovery has lost

## The problem

An idempotency key and its commit's rows can be in different partitions. A forced recovery of the key's partition can lose the key and keep the rows.
The key then looks like a new one, so its repeat applies again. The progress of an import has the same fault.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Refuse every unknown key of a rebuilt table for one retention | It stops all keyed commits after every recovery, although a tenant is normally in one partition, where a key and its rows share their fate |
| A digest of the key in each partition that the commit wrote | It is exact, but must last as long as the key. At 8,000 commits/s for an hour that is 29 million digests in replicated state and checkpoints. A bounded list covers seconds of a busy table, while a survivor may have been down for hours |
| A second table of keys beside each written table | Moves and the balancer would have to keep the two together, and quotas, erasure and backups would have to know it |
| Look for the repeat's rows in the table | A later commit may have retracted them |
| A flag that says the key is new | A retry carries the same flag across the recovery |
| The client's clock at the first send | A clock that is ahead passes a lost key |
| Refuse only the tables that may have such rows, unless the key is dated by a timestamp of the store | Chosen |

## The design

A table already knows its latest commit with each other partition. When the operator accepts its loss, it records whether one was in a lost interval, as
`shared_loss_end`. Before cluster version 7, every table with a loss counts. A key without a record is refused only if its own table was rebuilt, the written
table has that mark, and the two were not always in one log. The refusal ends when the lost keys would have expired, by the count that expiry keeps.

`key_created_at` lets a new key pass. Python answers a refusal of a key that it has generated by fetching a timestamp and sending the commit again, so its
ordinary commits go on. A caller that chooses its keys has to date them. An import has no retention, so its label must contain the end of the loss.

## Cost

A session caches the result for each table of keys, under the newest lease that it was read for, because a recovery fences every lease. So a keyed commit costs one
lookup in a hash map, and one request for the first commit of each tenant under each new lease. The ids of its tables add 16 bytes to a record of 193.

On a refused table, a generated key takes three calls in place of one. In one run of 100 commits each, with a debug build on an overloaded machine, the median was
117 ms against 36 ms for a key that was dated from the start.

## Restores

A restored table has no loss, so a backup saves the marks, and the restore turns them into rows. For keys that is one record for the whole tenant, which expires like a key.
For imports it is one entry of progress for each table.

A marker needs a table of records that the restore loads. So from cluster version 7 the restored table also keeps its `shared_loss_end`, which counts against a table of records that was rebuilt or
created since. That did not replace the markers. They are exact, where the kept end would refuse imports whose progress was intact. They work before the finalization, and they spare a session the
description of each table that a restored key table's commits write.

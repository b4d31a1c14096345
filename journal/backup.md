# Backup and restore as a client

## The problem

A restored store must keep the promises toward clients that knew the old one, although it has lost
everything after the backup: no timestamp or epoch may repeat, and no read may give a wrong answer. The
first design was chosen by reasoning. The last two sections record what replaced parts of it.

## Logical or physical

Copying batch files would be fastest, but partitions checkpoint at different times, the copy would be tied
to one placement and one disk format, and a tenant shares files with others. A read at one timestamp under
a hold is consistent by construction, and needs nothing in the store. The cost is that a restore goes
through the log, and that collections get new ids, so view definitions are stored by name and rewritten.

## What a naive restore gets wrong

| Trap | Answer |
|---|---|
| Rows are committed at new timestamps, so a read at an earlier time finds an empty table. A restored view would resume from that and be wrong | Collections have no retention during the restore, which waits until each since has passed its last write |
| The old cluster went on electing after the backup, so the backup's epochs are no floor. Adding a constant fails when one backup is restored twice | The floor is the present in microseconds, which no counter of elections reaches |
| A collection created between the listing and the choice of the timestamp may be part of a saved transaction | The catalog is listed before and after |
| Metadata has no history, so it cannot be read at the timestamp | It is read before and after, and the timestamp is chosen again if a version changed |
| A metadata version that restarts at 1 could match a commit planned against the old version 1 | The restore repeats the update until the version is reached. That is slow for versions in the thousands |
| One stalled source would block a backup at the latest time | It is saved just below its own upper |

## Resuming

| Operation | Choice | Rejected |
|---|---|---|
| Import | A progress row in the same transaction as each batch | A local progress file cannot know the outcome of the last commit |
| Restore | No record: rows are sorted, so what exists must be a prefix of the backup, which its checksum confirms. An election fences the earlier run | Progress rows cannot commit together with an append to a source |
| Export | A local file with the last durable key | Continuing at a newer timestamp would mix two states in one file |

The checksum is a sum of row hashes rather than a hash of sorted rows, so that the old controller can
compute it from unconsolidated updates in any order. It detects accidents, and is no defense against forgery.

## An exact cut under creates, drops and metadata changes

Release 0.3.0 listed the catalog before and after it chose the timestamp. A table that was dropped between
the timestamp and the second listing was in neither, so a row that had moved into it was lost. After ten
attempts with changing metadata, it saved metadata that was newer than the rows, with only a warning.

| Option | Result |
|---|---|
| Retry from nothing whenever the catalog changed | Exact, but any steady change fails every attempt. Not built |
| Keep the holds, follow the catalog's change feed, and retry only if a new collection is already gone | 200 of 200 backups exact, over a 50 ms round trip with a table dropped every 400 ms. With one or three clients that create and drop without pause, 0.2 to 0.3 s. With eight, one backup had no cut after 25 s |
| The same, and after a failed attempt the partitions defer their deletions for a time | 0.3 s with eight clients. Chosen |
| A hold on whole partitions, released by its owner | A lost release stops all compaction until the lease ends. A deadline needs no owner |
| A history of metadata in the store | Up to 64 KiB for each change within the retention. Not built |
| Take the timestamp from the description of the collections whose metadata keeps changing | Exact, but one change on any other partition between two descriptions fails the attempt, so success falls exponentially with the partitions |
| A cache of the last 4 MiB of replaced metadata on each replica, outside the replicated state | Chosen. A lost entry costs one attempt |

## Drops that a partition has not applied

The catalog logs a drop before the collection's partition does. In simulation, a partition waited 2 s for a
floor and went on committing meanwhile. A backup omitted the table, and a repeated drop returned `not_found`.

| Option | Result |
|---|---|
| The catalog answers as if the collection existed until the partition reports the drop | A new leader has no reports, so the collection would reappear. Not built |
| The catalog delays each answer until that report | Every lookup after a drop would wait for a report. Not built |
| Each answer names the partitions that have not reported a drop that it reveals, and the client asks them | Chosen. It costs nothing when no drop is pending |

The price is that a listing or a watch waits while such a partition is down. A partition can also report a drop
whose timestamp is not yet published. So a backup, even of one tenant, asks every partition after its listing
and before it takes its timestamp.

## Hidden collections

A restore used to load visible tables with no retention, and wait until their partial states were compacted.
Clients could read those states meanwhile, and its own verification could be compacted under it, which failed
restores of 900 tables. It now loads hidden collections and publishes them in one catalog change. The store
starts their history and their next versions at that time.

A restored source keeps its upper, and gets a gap from there to the publication. Raising the upper to the
present would also refuse the lost interval, but a writer that resumes from the upper would skip its input.

## Sources inside a gap, and offsets

A restored source's writer replays the lost interval, and its since follows it into the gap. A second backup
then found no readable timestamp, and saved the source as unwritten: every row was lost with only a warning.
Keeping the since below the gap would stop compaction for the whole replay. So a backup reads the stored
updates inside the gap, and restores them inside one. A hold that skips a gap also covers the upper.

A source whose timestamps are offsets has no lost interval with an end: the old cluster may have reached any
offset. A gap from the upper would make the source unreadable for good, and refusing only a listener that is
ahead of the upper fails once the writer has caught up. So the listener has to say which history it read. The
gap that such a source gets in the timeline already records the time of the change, and serves as its version.

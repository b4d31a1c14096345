# Backup and restore as a client

## The problem

A restored store must keep the promises toward clients that knew the old one, although it has lost
everything after the backup: no timestamp or epoch may repeat, and no read may give a wrong answer. The
options below were compared by reasoning. Nothing here is measured.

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

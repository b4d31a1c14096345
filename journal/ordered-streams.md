# Ordered streams

## Problem

Change capture has one writer whose transactions must commit in order. Waiting for each commit gave 115 a second at a round
trip of 2 ms and 14 at 20 ms, and a replicator of pgbench fell 10 s behind. Sending without waiting reordered 3% of commits
at 20 ms. The target was 20,000 five-table transactions a second, each at its own timestamp.

The figures in the next three sections are from the [prototype](../experiments/unreleased-features/README.md). [The port](#the-port-to-060) has its own.

## Order

| Option | For | Against |
|---|---|---|
| One request per transaction, with an epoch and a next position logged on a home partition (the first design, and its model) | The order is explicit | 20,000 requests a second. The leader must park early arrivals, with a bound and a timeout. New replicated state, which moves, backups, restores and recoveries must each carry. A transaction on several partitions delays its successor by a whole commit, unless they merge |
| One batch in flight (group commit) | No check in the store at all | A transaction waits for half a commit more on average. At 20 ms a batch must carry 4,000 table writes or more, which a partition applies in one step |
| Batches that name their predecessor's attempt. Chosen | The table of attempts already has the outcome, so there is no new state, and nothing is parked | A reordering costs a resend of the window |

Only the chosen one was built, so the others have no numbers. The second is its fallback where batches cannot be chained.

A batch is one transaction with `n` consecutive stamps. On several partitions its vote names the last stamp, and it holds its
tables back at the first; the commit at `T` then covers `T - n + 1` to `T`, which is above every participant's first. So a stream over
several partitions needs no merging, against the design's expectation: five partitions took 55,600 a second, and one 65,800 (loopback).

A batch commits whole or not at all. Committing its prefix in the store would have needed a new outcome, and a second round on
several partitions. Failures are rare, so the client bisects instead.

Requests of 64 KiB or more go straight to the leader, and smaller ones through a follower, so they would overtake each other.
Pipelined batches therefore stay below that size. The window's 32 batches are spread over the measured commit latency: sent as soon
as possible, the first 32 transactions would take one each, and the rest would wait for a round trip.

## Position and epoch

The position is a row of the stream's own table, which each transaction replaces. That is one more table write in six, and did not
show in the peak (66,300 a second named, 65,800 not). In return, moves, drops, quotas, authorization, backups and restores to any timestamp
need no code. The epoch is that table's metadata version: a change of metadata already waits for the undecided transactions that require
the old version, and a version is never reused after a recovery.

Two things were wrong at first:

- An opening raised the epoch and then read the position. If another opening and its commits came between, the position included them.
  The writer was fenced, so no data was wrong. 3 of 16,000 seeds found it. The opening now confirms its epoch after the read.
- After a forced recovery of one partition, the position could silently disagree with tables on another. The metadata now keeps the
  stream's start, and an opening or a write that meets a later loss is refused until the caller accepts it. A stream whose very creation
  was lost looks new, and is not detected.

## Changes by key

The state machine cannot read rows without waiting for the disk, and listeners need each retraction. A truncation as a marker in the
storage engine would be constant time, but every listen, move and backup would have to expand it. So the client reads the old rows,
and commits under a precondition. The costs are a read, and a truncation that is as large as its table.

pgbench at scale 10 through upserts, as the lag at a listener:

| Version | Setting | Transactions a second | p50 / p99 in ms |
|---|---|---|---|
| One read for each batch | Loopback, idle store | 2,265 | 21 / 65 |
| And the previous batch's rows reused | Separate machines, `brief.toml` beside it | 3,470 | 425 / 2,417 |
| And concurrent reads of 32 keys | The same | 4,018 | 91 / 266 |
| No upserts: `REPLICA IDENTITY FULL` | The same | 1,439 | 19 / 46 |

The rate is PostgreSQL's own, and varied with its disk. The reuse was not measured by itself: it rests on the fact that a read of a busy
key sums all its retained updates. A read of many keys ends its page after 4 MiB of estimated seeks, and each further page is a round
trip, which is what the concurrent reads remove. A batch of upserts still takes a read and then a commit, with nothing else in flight.
Reading the next batch's keys during the commit is the next thing to try.

Concurrent reads seemed to halve the peak of upserts while the store was idle. The cause was a miscount: a full batch had a few
preconditions too many, was refused, and was bisected every time.

## The port to 0.6.0

The prototype predated the rules for quotas, restores and recoveries. Its review found these faults:

| Fault | Fix | Rejected |
|---|---|---|
| Over a storage quota, the epoch and the position were refused, so a named stream could not even delete | Both draw on the allowance for retractions | A reserved name such as `_imports`, which the core would have to know |
| A table that was restored without its stream's table lacked transactions that the position counted | A named stream's batch is fenced on a table that was restored after its start | A check of every table at the opening. One collection restored beside the live one would stop all streams of the tenant |
| A stream that was restored without one of its tables, which was in another tenant or newer than the backup, committed there twice | The metadata keeps the start that the backup had. Until a loss is accepted, the client refuses a table that is older than the restore and was not restored since that start | A check in the partition, which needs another stored field. Creation times never change, so the client's check cannot be outdated |
| A backup and a restore hid a forced recovery, so the stream skipped the lost transactions | The backup saves a start of 0 for a stream whose opening would fail | |
| A move onto a partition that had been rebuilt, or a creation there, stopped a stream that had lost nothing | Only a table that the recovery refused has a loss, which its acceptance records in its version floor | The partition's own end of the loss |
| If a recovery lost the first opening, the stream looked new | An existing table without an epoch, on a recovered partition, needs the loss accepted | |
| The epoch was checked before a gateway's mask, which would show the version of a removed collection | It is checked among the metadata versions | |
| `jovial commit --stream` skipped as many lines as the position had, of any input | The token is a digest of the latest line | A digest of all lines, which an input with `--input-position` lacks |

Atomic appends to several sources were left out: they bypass the rules for drops, full disks and partial transactions.

### Pacing

At a round trip of 20 ms, beside `brief.toml`, a stream took 40,000 transactions a second, although its window had room for about 65,000. Each batch
waited a 32nd of the latency, or 1.5 ms, which Tokio's timer rounds up to whole milliseconds. A batch that leaves transactions in the queue cannot
grow, so it is now sent at once. That alone gave 62,900 to 63,600 against 39,600 to 40,000, in three alternating runs, and the workload's p99 stayed at 74 ms.
The same runs lost the figure of `jovial commit` after the change, because the store stopped before its rows were checked.

Upserts still take a read and then a commit, with nothing else in flight: 10,000 five-table transactions a second against 47,000 of plain
writes, in one run on four busy cores.

### Imports

They keep `_imports`. An import's progress belongs to its table: a restore of that table alone brings it along, and a new table of the same name has none.
A named stream's position is a collection of its own, so each import would leave one behind, and a restore of the table alone would add the rows again.
The code that reads `_imports` would also have to stay, for the data and the backups of earlier releases.

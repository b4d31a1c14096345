# The storage engine: immutable batch files against an LSM tree

## The problem

A node must absorb about 600,000 rows a second (160 bytes each, incompressible) on a disk that also has
the write-ahead log, without ever blocking the thread that applies log entries. It serves three kinds of
read: a key range at some time, the updates of the last few milliseconds, and paged scans in key order or
time order. A hold may keep an hour of history, and that must not slow a read at the latest time.

## Options

| Option | Verdict |
|---|---|
| An LSM tree (fjall 3.1) with the key (collection, key, value, timestamp) | Measured below. It also has its own journal, which repeats the Raft log, no order by time, and no way to sum diffs during compaction |
| Batch files with every run in both orders | Not built: it doubles every flush, though most runs are a few KiB and can be sorted when read |
| Consolidated runs without timestamps, with the flush files kept as history to subtract | Not built: it writes least, but an old read seeks in every flush file since its time, and a day-long hold leaves thousands of them |
| Batch files sorted by key, with a time section or a net section only where a run needs one | Chosen |

Updates commute, so files need no order, no sequence numbers and no tombstones. That is why a drop and
the commit of a staged gigabyte are edits of the manifest, and why any set of files can be merged.

## Measurements

`experiments/storage-engines/compare.sh [--lsm]` offers 600,000 rows a second in batches of 400, while one
thread reads 20-key ranges and another syncs a 4 KiB log write every millisecond. The machine had 32
virtual CPUs, one ext4 disk and a load average of 80 to 88 from other work. **These are single runs on a
busy machine:** trust ratios of several times, and not the tails. The fjall variant never consolidates
and keeps no time order, which favors it. Its write amplification includes its journal.

| Scenario | Engine | Rows/s | Write amplification | Longest write stall | Log sync p99.9 | Read p50 under load | Read p50 after | Open |
|---|---|---|---|---|---|---|---|---|
| 9,000 tables, 9M rows | Batch files | 600,000 | 1.7 | 21 ms | 4 ms | 0.11 ms | 0.10 ms | 9 ms |
| | fjall | 239,000 | 5.5 | 471 ms | 38 ms | 0.14 ms | 0.74 ms | 40 ms |
| One table, 10M rows | Batch files | 585,000 | 3.3 | 403 ms | 5 ms | 1.0 ms | 1.3 ms | under 1 ms |
| | fjall | 187,000 | 6.1 | 565 ms | 35 ms | 0.14 ms | 0.70 ms | 1.5 s |
| One table, 2M overwrites of 10,000 keys, held, 32 MiB | Batch files | 600,000 | 2.7 | 42 ms | 6 ms | 0.73 ms | 0.25 ms | under 1 ms |
| | fjall | 192,000 | 6.0 | 152 ms | 33 ms | 0.49 ms | 1.0 ms | 425 ms |

Under the hold, the 20 hottest keys took 0.17 ms to read with net sections and 446 ms in the LSM tree,
which scans their history. A scan of that table took 36 ms against 1,107 ms.

The LSM tree wins one case: reads of a single table while it takes the whole load, at a third of our
write rate. Each such read seeks in dozens of memtable segments. One group also flushes on one thread and
writes a time section, so it fell behind and refused writes for 403 ms. At 300,000 rows a second and 4M rows,
the same reads took 0.35 ms under load and 0.2 ms after. The runs last 3 to 17 s, so write amplification is
that of the first one or two tiers.

### Ten times more data than memory

`workloads/speed/large-table.toml` with 6 sessions, 4 controllers and 10 workers for 15 s, on three nodes
with `--memory-limit 160MiB`, at a load average of 64 to 87:

| Large table | Commit p50 / p99 | Read p50 / p99 | Peak RSS |
|---|---|---|---|
| 10,000 rows | 4.2 / 9.5 ms | 3.5 / 8.5 ms | 241 MiB |
| 10,000 rows, second run | 4.6 / 54 ms | 3.7 / 50 ms | 249 MiB |
| 10M rows, 1.6 GB on each node | 4.5 / 9.8 ms | 3.8 / 8.8 ms | 349 MiB |

With 10M rows and all nodes killed for 1 s, the longest stall was 1.9 s. Two misses: the process uses
twice its memory limit, and just after the load each node had 4.2 GB on disk, presumably time sections
and inputs of merges that were still waiting.

## Changes, each with its own gain

| Change | Evidence | Gain |
|---|---|---|
| Copy rows into a buffer per collection, instead of keeping each write's buffer | The profile showed the writer in `malloc` and futex calls while the flush thread freed its buffers | With glibc's allocator, 317,000 rows/s on 2.2 cores became 600,000 on 1.8, including the generator. Not repeated with mimalloc |
| Compare 32-byte abbreviations in sorts, merges and seeks, and flush a group at 24 MiB instead of 32 | Seeks in memtable segments were the top of the profile | One hot table, two alternating runs each: read p50 under load from 783-1,119 to 345-363 microseconds, user CPU from 15.3-16.3 to 11.7-12.5 s |
| Pace merges at 24 MiB/s plus three times the write rate, and pace deletions | On a quiet machine, commit p99 was 124 ms for the seconds after a 1.7 GB load, against 7 ms. Historical reads, which need no sync, stayed at 9 ms | The table above shows no such effect, but it is from another machine, so the cause is inferred and not proven |

Later changes to reads, each found in a profile of the read threads and not timed by itself:

| Change | Evidence |
|---|---|
| Filter an unsorted segment for the first page of a bounded range, and sort it only on the ninth read without a write | Every read after a write sorted the tail segment again |
| Decode rows without `serde`, and load 16 rows of a segment at a time | `serde` was a third of a scan; then one cache miss per row was the top |
| A seek in a large section compares with its second and last block first | On 10 million rows, searching index pages was the top cost of a read, in files that had none of its keys |

The p99 of 14 ms on a table of 10 million rows did not recur on an idle machine, even before these changes:
7.3 ms, against 7.0 on small tables. The memory limit is in [isolation.md](isolation.md).

Wrong guesses: keeping the arriving buffer looked cheapest, since it copies nothing, but it scatters the
rows and moves the frees to another thread. A low CPU priority looked like enough restraint for merges, but
it does nothing for the disk.

Not tried: direct I/O, flushing one group on several threads, and compression. Incremental write-back was
there from the start, so its own gain is not measured.

## Tests

A simulated disk fails any operation, and loses any subset of unsynced directory changes at a power loss.
Random commands, background steps and crashes run against a list of updates that is never consolidated,
with block, page and segment sizes as low as one byte. That found no bug, so seven were planted:

| Planted bug | Caught by |
|---|---|
| No sync of a batch file | The model |
| No sync of the directory before the manifest's rename | The model |
| No sync of the directory at open | The model |
| Drops and commits during a merge are not applied to its output | The model |
| A merge uses sinces that are not durable | The model |
| An old read uses the net section | The model |
| A flush publishes its result after the group was replaced | Nothing, at first: the threaded test never hit the window. A test now stops the flush at its directory sync |

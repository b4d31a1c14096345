# Reads of an aged store

## Problem

Three nodes on one core carried 27,000 table writes a second when new, and under half of that after two minutes. Without reads there was no decay.
A short read sought in up to two runs of every file of its group. Each seek needed an index page and a [summary of a block](few-cores.md), which was made by reading
the whole block, and all of them shared a cache of 32 MiB.

## Method

`experiments/aged-reads/aged_reads.rs` gives one engine the mix of `growth.toml` in virtual time: 24,000 table writes and 6,000 reads a second on 9,000 tables in 9 groups, with the scheduler's own merges.
It evicts the core's caches after each 4 ms of load, and prints the thread's CPU time for each kind of work. Files were on a memory file system. `MIMALLOC_PURGE_DELAY=-1` keeps huge pages, as a node does.
For 0.6.0, remove its call of `prefetch_commands`.

The machine had a load average of 50 to 200, and a core was two to three times slower than when idle. **Only the ratios mean anything.** Variants ran at the same time on neighbouring cores, which differed by up to 10%.
All returned the same number of bytes.

## Result

In the fifth minute, with 56 files and 1.9 GB, from one run of 0.6.0 and two new ones beside it. Millicores are for three nodes that each write everything, and of which one serves a read.

| Work | 0.6.0 | Now | Millicores, 0.6.0 | Now |
|---|---|---|---|---|
| A short read of 1 to 3 tables, µs | 202 | 53, 57 | 1,213 | 316, 342 |
| A scan, µs for each returned KiB | 4.2 | 2.8, 3.0 | 679 | 447, 485 |
| A table write, ns | 1,210 | 668, 727 | 87 | 48, 52 |
| A flush, µs for each KiB | 3.1 | 3.0, 3.2 | 98 | 94, 102 |
| A merge, µs for each written KiB | 4.0 | 3.5, 4.2 | 98 | 87, 102 |

A read of 0.6.0 also made its inline attempt in vain there, since a memory file system refuses `RWF_NOWAIT`.

Clusters confirm it. Their new builds also have this release's other changes, so only the terms of reads belong to this entry. Each cell is one run, in millicores of a node.

| Run | Term | Before | After |
|---|---|---|---|
| Three nodes on one core, 6,000 table writes a second, in seconds 170 to 200. Both ran at the same time | `read` threads and inline reads | 61 | 13 |
| | `scan` threads | 20 | 15 |
| The same at 9,000, in seconds 120 to 150 | `read` and `apply` threads | 108 | 15 |
| | Failed calls in the whole run | 2,315 | 0 |
| `growth.toml` on 48 machines, the median one | Short reads in the second steady period; in the burst; after it | 42; 134; 79 | 22; 49; 35 |
| | Scans, likewise. Their volumes differed, since both runs had failed calls | 10; 44; 23 | 7; 20; 22 |
| | Page faults, likewise, with [the higher memory limit](bugs/default-memory-limit-shrinks-logs.md) | 4; 35; 11 | 0.3; 11; 0.3 |

## Roofline

In the fifth minute a short read returns 1.8 kB on average. It needs no block without a row of its range, and cannot do with less than one checksummed block for each run that has one.
So its cost still grows with the rows that it returns, but hardly with the files: twice as many, 82 against 43, cost 9% more, of which part is rows that were not yet cancelled.
A scan must copy each stored byte from the page cache and verify it, which is about a third of its time.

## Options for short reads

| Option | Verdict |
|---|---|
| A Bloom filter for each run | It cannot answer for a range |
| Summaries stored in the file | A new format, which a rollback forbids until the finalization. They would still have to be cached |
| A larger block cache | Each run still costs two or three lookups, each of which misses the CPU's cache several times, and the working set grows with the data |
| One merged index of each collection's runs | Every flush would rebuild it |
| An index of each file in memory, made while the file is written | Chosen. A key is four bytes: where it first differs from its block's first key, and the next three bytes. That keeps the order, whatever prefix the keys share |

The indexes are not in the block cache, because a miss would have to read fifty times their size. They have a budget, in which small files have priority. A file without one gets it
when seeks have loaded as many bytes as the file has, so rebuilding at most doubles the reading. A memtable buffer has the same codes, which its readers append. They replace a pass over all its rows.

## What each change gained

In the second minute, from one run each. A row includes those above it.

| Change | Short read, µs | Scan, µs/KiB | Write, ns |
|---|---|---|---|
| 0.6.0 | 118 | 5.0 | 1,279 |
| Key indexes and codes, a hash table of each file's runs, and inline reads from a memory file system | 38 | 4.6 to 4.8 | 1,178 |
| Each step of the search is prefetched for all files together. The merge compares each row once, and scans read up to 32 KiB ahead and check no range | 31 | 3.4 | 1,200 |
| A batch of writes prefetches its memtable entries | 30 | 3.4 | 725, against 1,059 without it |

8% of a scan was `memcmp` against the empty start of its range: with AVX-512, a masked load from an unmapped address is that slow.
Flushes and merges gained nothing, since the key index costs them about what the faster merge saves. Kernel copies and page allocation are 25 to 40% of both.

In a cluster of three nodes on one core, two runs had the `apply` thread's socket writes at 2.6% of the nodes' time at 12,000 table writes a second, and at 0.9% at 8,000 once it wrote each client once for a batch.

## What gained nothing

| Variant | Result |
|---|---|
| **Wrong guess: merge earlier in groups that are read.** Merges of 4, 8 and 16 files | 741, 780 and 781 millicores for all work in minutes 2 and 3. Merges cost about what they save the reads, so the policy and the threads' priority are unchanged |
| No full merges at 20% of garbage | The same total over 5 minutes |
| Memtables of twice the size | 4% less over 5 minutes. Three times the size had shown 16% in 3 minutes, but only put merges off. Not worth the memory and the longer replay |
| Blocks of 4 or 2 KiB | At most 10% of a short read, and scans are slower at 2 KiB |
| Caching one block in 16, or none, of those that the page cache has. Prefetching a cached block | Within the noise |

## What remains

Scans are now the largest term, and grow with the tables: the workload's tables more than double in size between the second and the fifth minute. The engine is 60% of a scan's time on a node, and TLS and the socket are the rest.
Within the engine, the kernel's copy is a quarter and the merge a third. No instruction of the merge has over 5%.

| Idea | Why it was not built |
|---|---|
| Keep a scan's merge between its pages | The seeks and the unused read-ahead are about a tenth of the engine's time, by calculation. It would pin data for a client that may never return |
| Cache the consolidated contents of tables that are scanned often | It serves only repeated scans, and needs about a fifth of the data in memory |
| Redirect a scan's later pages to a replica, as large writes are | It halves their bytes on the network, but gives the hottest nodes a connection from every client |

**The target of twice the sustained rate on one core was not measured.** On this machine, 8,000 table writes a second failed in one hour, and 9,000 held for 150 s in the next. The engine's part of that rate halved, as the first table shows.

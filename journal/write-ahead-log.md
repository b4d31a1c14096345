# The write-ahead log

## Problem

Every commit waits for one sync on two nodes, so the log's tail latency is the commit's. The log must
also tell a torn tail from corruption, since the first is harmless and the second makes a voter stale.

## Measurement

`experiments/log-engines`, ext4 on a virtual disk, 32 cores at a load average of 26. Microseconds per
synced batch, as the range over three alternating runs.

| Batch | Method | p50 | p99 | CPU |
|---|---|---|---|---|
| 2 entries of 800 bytes | `raft-engine` | 224-300 | 874-4,645 | 90-109 |
| | `raft-engine`, prefilled | 146-211 | 411-1,021 | 63-72 |
| | Zeroed file, `fdatasync` | 147-200 | 404-4,411 | 56-67 |
| | Zeroed file, `O_DIRECT` and `O_DSYNC` | 190-208 | 529-975 | 52-54 |
| 160 entries of 800 bytes | `raft-engine` | 426-572 | 1,197-1,431 | 205-269 |
| | `raft-engine`, prefilled | 224-241 | 4,458-7,293 | 129-146 |
| | Zeroed file, `fdatasync` | 242-313 | 455-620 | 122-162 |
| | Zeroed file, `O_DIRECT` and `O_DSYNC` | 210-331 | 529-960 | 110-130 |

Prefilled, `raft-engine` is as fast as a bare file at the median. With large batches its p99 was 7 to
16 times higher in all three runs. The likely cause is rotation, where it truncates the file, renames
another, and syncs three times on the writer's thread. Small batches were too noisy to separate.

Its source gave two more reasons. Recovery truncates the last file at the first bad record, even with
valid ones after it, so corruption passes for a torn tail. And a full disk makes it rotate, which
needs space.

`O_DIRECT` was no clear gain, and does not work on every file system.

## Design

The log serves no reads while the node runs, so it needs no index.

- Files are ordered by their first record and not by name, so rotation is just a write to another file.
- A random salt for each use of a file kept its old records, and users' bytes, from passing for new ones.
  Format version 2 replaced it: see `disk-damage.md`.
- Zeros are synced in 256 KiB pieces, so that a commit never waits behind a whole segment.
- An idle group would keep the oldest segment in use forever. When the log is more than half garbage,
  each write copies some live entries forward. A checkpoint of the idle group would also work, but
  would make the log depend on the storage engine to free its own space.

## Wrong guess

The sync marker was first named after the log's path. Copying a data directory from A to B, running
on B and going back to A then passed as trusted. It is now named after the cluster and the node.

## One sync for each record

Syncing the watermark after each record [keeps damage from passing for a tear](bugs/damaged-last-record.md), and doubled the syncs. With one flush, a power loss
can leave any subset of the written sectors, so the evidence has to be in that subset.

| Option | Verdict |
|---|---|
| Sync the watermark at the same time | A watermark that lands without its record makes the node stale, and a power failure can do that to all three |
| Let the next record vouch for the previous one | It halves the syncs under load, and an acknowledgement still waits for two |
| A checksum in each sector of the record | One lost write, or one sector of garbage in a tear, decides the verdict. It also changes the format of segments |
| A plain second copy | Damage to both copies passes for a tear |
| A second copy with a sequence and a checksum in each sector | Built, and withdrawn. A tear is proved by a valid older sector, and anything else is repaired or makes the node stale |

The copy is in the record's own file, so that one `fdatasync` covers both, and at its far end, so that they are separate writes. Records above 30 KiB keep the second sync,
because at the peak the disk's bandwidth binds.

**That copy was withdrawn,** because it misses two losses of an acknowledged record that the watermark detects after a power loss:

| Damage | Remedy |
|---|---|
| Zeros from the record through the first page of the copy's area, whose later pages then pass for the newest copy. The tests had an area of one page | Count an invalid first page as a missing copy. Not tried |
| The file reverts to its contents before the record. The watermark stays unsynced until a later record or the kernel's writeback | None with evidence in the same file |

The design is `experiments/log-engines/tail-copy.patch`. The next one needs its evidence in another file. The figures of [batching](batching.md) and the other
entries that were measured beside it include its gain.

On `brief.toml` with 3 nodes on an idle 32-core machine, a batch went from about 265 µs of CPU time to 165, and a node from 970 batches a second to 1,400, in one run each.
The log is still never idle there, so its thread saved only a tenth. The commit p50 went from 3.1 ms to 2.0 with the same threads, together with other changes.
A third of a sync on that file system, which has no journal, is the write of the inode for its new modification time.

## Two syncs at the same time

The copy now lies in the watermark's file, and a second thread syncs it while the log's thread syncs the record. That keeps the two files of the serial design, so each
loss that it detected needs the same faults to go unnoticed. The copy removes the need for an order: whichever file lands yields the record.

| Option | µs for 8 KiB, the lowest median of three on a loaded machine | Verdict |
|---|---|---|
| One sync, for comparison | 261 | |
| Two in sequence | 599 | The previous design |
| Two threads (chosen) | 369 | |
| Two threads with `O_DIRECT` and `O_DSYNC` | 380 | No gain |
| One thread, which starts the copy's write with `sync_file_range` | 479 | Two flushes remain in sequence |
| `O_DIRECT` writes to both files, and one `fdatasync` | Not run | No file system promises that one file's sync flushes another's write |

- The record's location shares the watermark's sector and checksum. With the location only in the copy's sectors, zeros there and in the segment would hide a record, as they did before.
- The watermark names the record right after both syncs, unsynced. The fault tests of the serial design see that state, and pass unchanged. `tail_copy/tests.rs` has the
  state that a power loss leaves, with the damage that defeated the first copy: zeros from the record on, and a reverted file. The record is restored from both.
- **One case is stricter than before.** A power loss that tears the record and also leaves garbage in a sector of the copy makes the node stale. The serial design never had both files in flight.
  The disk then holds the same bytes as after damage to an acknowledged record and to its copy, so no rule at the start can tell the two apart. Only serial syncs avoid it, at 0.35 ms for each commit.

`brief.toml` on 3 nodes with TLS, on an idle 32-core machine, for 12 s. Three runs alternated with three of the parent commit. The
[shorter wait of replies to advances](advances.md#the-latency-of-an-advance) is in the same runs.

| | In sequence | At the same time |
|---|---|---|
| Commit p50, ms | 3.53, 3.38, 3.29 | 3.17, 2.96, 2.92 |
| Visible p50 | 4.57, 4.33, 4.23 | 4.24, 3.94, 4.11 |
| Visible p99 | 9.8, 8.1, 7.8 | 7.6, 7.3, 7.6 |
| Store cores | 5.31, 5.02, 4.93 | 5.54, 5.36, 5.11 |

That is 0.4 ms of the commit for a quarter of a core. The target of 2.5 and 5 ms is missed. The single sync, on another day's machine, had a commit p50 of 2.0.

## Both writes in one system call

With `O_DIRECT` and `O_DSYNC`, one thread can start the record and its copy together, and each file still gets its own sync. **It is faster, and is not in the product.**
`experiments/log-engines/direct-writes.patch` has it, on `io_uring`.

`experiments/log-engines/syncs.c` writes 4 KiB in a loop, in three processes that share the disk of an idle machine. Each cell has three runs.

| Method | p50, µs | CPU time of the process, µs |
|---|---|---|
| One file, for comparison | 242, 213, 256 | 61, 63, 57 |
| Two threads (the product) | 368, 339, 419 | 140, 154, 161 |
| Two threads with `O_DIRECT` | 331, 323, 418 | 141, 125, 152 |
| Both writes submitted with `O_DSYNC` | 286, 283, 325 | 37, 36, 42 |
| Both submitted, then two `fdatasync`s in sequence | 427, 351, 478 | 81, 80, 71 |
| Both submitted, then both syncs submitted | 381, 294, 373 | 47, 42, 44 |

`brief.toml` on 3 nodes with TLS, for 7 s, alternated:

| | Two threads | The patch | The patch without `io_uring`, which starts a thread for each copy |
|---|---|---|---|
| Commit p50, ms | 2.84, 2.86, 2.74 | 2.60, 2.56, 2.52 | 2.81 |
| Visible p50 | 3.94, 4.13, 3.80 | 4.09, 3.66, 3.58 | 3.86 |
| Store cores | 3.41, 3.35, 3.39 | 2.86, 2.90, 2.90 | 3.64 |
| Busy cores of the machine | 7.4, 7.3, 7.6 | 8.0, 7.1, 6.7 | 8.4 |

It gains a quarter of a millisecond. Part of the half core only moves to the kernel's workers, which run the syncs. Against that:

- **The fault tests cannot see such a write.** They delay, fail, tear and undo the log's writes by interposing `pwrite` and `fdatasync`. Each variant that keeps both
  calls for both files needs a second thread or two flushes in sequence. The tests would first need a faulty block device.
- The default seccomp profiles of containers may refuse `io_uring`, and the fallback costs more than the present design.
- Linux's older asynchronous I/O needs no such permission, but a process that has used it closes its sockets 59 to 79 ms after a `SIGKILL`, against 0.4. That would triple the failover.

## One thread under pressure

Twelve nodes on four cores spend a sixth of their CPU time in the log's two threads, mostly on context switches: each file waits for its data, its inode and a flush,
and the threads wake each other. So while the batch policy spaces the rounds, the log's thread writes the copy itself, starts its writeback with `sync_file_range`, and
syncs the record and then the copy. Each file still gets its own write and its own `fdatasync`, and both are in flight together, so a power loss leaves the same states.

Records of 12 KiB, 5 ms apart, took turns in one process on two cores of a machine with a load average of 115. Medians of 300:

| Method | Latency, µs | CPU time, µs | Context switches |
|---|---|---|---|
| Two threads | 2,835 | 588 | 7.1 |
| Two threads with `O_DIRECT` | 2,835 | 548 | 7.0 |
| One thread (chosen under pressure) | 2,935 | 354 | 3.7 |
| One thread with `O_DIRECT` | 2,523 | 351 | 4.6 |
| The record, and then a watermark without a copy | 3,306 | 461 | 5.4 |
| One file, for comparison | 745 | 282 | 2.7 |

On an idle machine one thread is 110 µs slower, by the earlier table, so two remain there. Three nodes on one core, in two pairs of simultaneous runs, made 13% and 26% more
writes of the log for 41 and 43 millicores a node, against 44 in both threads before. A record above 31,500 bytes has no copy, and gains nothing.

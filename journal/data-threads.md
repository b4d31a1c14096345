# More threads for the data plane

## Problem

Three nodes on one 32-core machine should take 400,000 table writes a second for 30 s, and 300,000 for 60 s, at a visible p99 under 100 ms.
Offered 300,000, `b4df17b7` acknowledged 165,000 to 178,000, with each data thread at 100% and 12 cores idle.

All runs have `brief.toml`, TLS, the checker and no violation. The machine is an otherwise idle virtual one with 32 AMD EPYC vCPUs and one disk.
A figure is from one run unless several are listed. "Leader" and "batched" are the two switches [that were not kept](#not-kept).

## Roofline

A transaction has 4 table writes, so 400,000 a second leave a data thread 10 µs for each.

| Resource | Cost | Limit in table writes a second |
|---|---|---|
| One data thread, saturated | 23 µs a transaction | 175,000 |
| 32 cores, of which the clients take half | 26 cores at 300,000 | About 370,000 |
| The disk, for its first 15 GB | 2.7 to 3 kB a table write: 3 nodes, the log and a flush | About 600,000 |
| The disk afterwards, at 480 to 600 MB/s | The same | About 190,000 |

## Options

| Option | Verdict |
|---|---|
| Several data planes in a node, over disjoint partitions | Not built. Each needs its own links, log sequence, timeline client and credits, and quotas, the mirror and reports span them. It saves no CPU, and the machine's total binds soon after |
| Move sockets, TLS and encoding to other threads | Built. It changes only the driver |
| Apply each partition's entries as a job, and join | Built. The plane stays one state machine, and the simulator runs the same jobs |
| Build proposals and announcements as jobs too | Not built. They were 8% and 3% of the data thread below saturation, and 18% and 5% above |

The job runner is a function that the driver passes in while the data thread is busy. Without one, as on two cores or under an ordinary load, the plane runs the jobs in turn.
The simulator runs large batches of jobs in reverse. The time that the data thread waits for a job counts as running, or the node would take itself for starved.

## What each change gained

Runs of 8 to 10 s on the disk, after 3 to 5 s of warm-up.

| Step | Offered | Acknowledged | Visible p99, ms | Data thread |
|---|---|---|---|---|
| No other thread helps | 240,000 | 110,000 | Failures | 98% |
| `client`, `link` and `output` threads | 280,000 | 155,000 | Failures | 96% |
| Also leader and batched | 400,000 | 163,000 | Failures | 95% |
| Jobs, one storage output for each, validation on `link`, the fix below; leader and batched; 1 GiB | 280,000 | 145,000 | Failures | 66% |
| The same with 4 GiB | 280,000 | 280,000 | 61 | 80% |
| Rounds 2 ms apart | 340,000 | 333,000 | 56 to 95 for 9 s, then 721 | 69% |

The `link` and `output` threads alone gained nothing that these runs show: `b4df17b7` has the `client` thread, and is as fast as the second row.
They take 0.3 to 0.4 cores from the data thread there, and 0.7 at 300,000. The changes of the fourth row were not timed apart, and cheaper frames and reads
landed between the third and the fourth. In the profile of the third, applying and checkpoints were 43% of the data thread, validation 4%,
and growing the vector of outputs 3%. Another 8% was a check of preconditions that decoded one row of every write in flight, in whichever table.

**Memory.** At 1 GiB a loaded node stays above three quarters of its limit. Its logs then shrink, so it flushes small files, and it purges its heap 20 times a second.
Flushes and merges took 1.1 cores on each node, against 0.4 at 4 GiB. That run also waited 29 s for the host, and the next 2 s.
A larger fixed default would lengthen every restart's replay and raise the memory of idle nodes. So the limit, the logs and the memtables follow the peak rate of writes.
The 32 MiB a second for each GiB reproduce the 4 GiB that worked, and no other value was tried.

**Rounds.** With helpers, the data thread ran more and smaller rounds, and each woke a dozen threads and the subscribers. Without a pause, 280,000 a second took 22.9 cores.
With 2 ms, 333,000 took 21.6, and the median rose from 26 to 44 ms. The product pauses for 1.5 ms, which was not compared with 2.

## Results

| Commit | Data on | Offered | Duration | Acknowledged | Visible p99, ms |
|---|---|---|---|---|---|
| `b4df17b7`, alternated with the next row | Memory | 300,000 | 8 s | 165,000, 178,000, 178,000 | Failures |
| With all changes | Memory | 300,000 | 60 s | All | 120, 73, 68 |
| The same, rounds of 2 ms, leader and batched | Memory | 400,000 | 30 s | 388,000 | 66 to 150 for 18 s, and 2,521 overall |
| The same | Disk | 400,000 | 30 s | 238,000 | 115 to 144 for 7 s, then failures |
| With all changes | Disk | 260,000 | 50 s | 210,000 | 41 to 58 for 15 s, then failures |
| With all changes | Disk | 180,000 | 60 s | All | 30 for 19 s, and 684 overall |

**The disk binds now.** Each run on it broke down after 14 to 17 GB. The mean write then went from 0.4 ms to between 6 and 13, and the throughput to about 550 MB/s.
A wrong guess was that the page cache had reached memory that the host had not backed yet. Touching 88 GiB first changed nothing.

The log and a flush write each row twice, so no merge policy reaches 300,000 on this disk. A log that is also the rows' final place would, at 1.3 times.
Its prototype made scans 5 times slower from memory and 37 times from the disk, and was not taken.

On memory, reads grow with the tables: the `read` and `scan` threads went from 0.3 to 1.1 cores on each node in 60 s.

## Commits that took seconds

At the peak, single commits took up to 8.5 s while the p99 was near 100 ms. The benchmark was made to log each call above 500 ms, with the times of its plans. The slowest were all
read-then-write transactions on the one or two hottest keys, and spent that time between their first and second plan, waiting for a lock. In one run the three slowest took 5.0 to 5.1 s.

That is the lead of a write's claim over a lock request. A write that a lock on one key aborts claims all its keys. The busiest tenant has several hot keys, and one of them is nearly always locked. So the hottest
always has a claim, and its lock request waits until it is 5 s older than the newest. This mechanism is inferred from those times, and a unit test reproduces it.

| Option | Verdict |
|---|---|
| New claims wait behind the first lock request | Two writes on two partitions can then deadlock through two such requests |
| A request overtakes the writes that arrive over its timeout after it | Built first. Behind a slow plan every request is that old, so a write waited for plan after plan, and `admit_write_whose_partitions_all_have_locks` failed |
| A request overtakes the writes that arrive after it has only writes left to wait for | Kept. It adds no wait, so no deadlock, and costs a write at most one more short plan for each key |

At 300,000 table writes a second in memory, for 24 s, in three alternated pairs. The third pair has shorter rounds.

| | Before | After |
|---|---|---|
| Slowest commit, ms | 1,209, 4,726, 1,324 | 606, 522, 446 |
| Visible p99 | 80, 105, 100 | 75, 54, 54 |

The report omits the warm-up, in which the first run with the change had a commit of 1,185 ms. The medians also differed, by 4 to 16 ms, which the change does not obviously explain.
The tenant alone, at its rate and with a round trip of 20 ms, did not reproduce the wait.

## Fewer bytes

Nothing was built. At 200,000 a second the disk took 570 MB/s, or 2.9 kB for each table write. The rows alone, twice on three nodes, are 2.55 kB, and 300,000 would need 1.8.

| Term | By calculation |
|---|---|
| Padding, the tail copy and merges | They are within the other 0.35 kB. A record above 31.5 kB has no copy |
| Compression | The rows are random bytes. Only a retraction repeats another row, which is rarely in the same memtable |

## Not kept

| Switch | At 280,000 a second | Why not |
|---|---|---|
| Leader: commits go to the leader instead of a follower | 0.4 fewer cores in the store, and a p99 of 61 instead of 84 | It adds a round trip wherever nodes are apart, so it needs a rule for distance |
| Batched: a session starts the arrivals of 2 ms together | 2 fewer cores in the sessions, and a p99 of 61 instead of 44 | It changes the workload |

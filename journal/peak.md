# The peak rate, and failures near it

[More threads for the data plane](data-threads.md) continues this with release 0.6.0.

## Problem

On 3 nodes with TLS and all 270 clients on one 32-core machine, 160,000 table writes a second held for
60 s, and the target is 240,000 to 320,000. At 140,000, a freeze stalled commits for 1.1 s, and a kill
after it for 3.6 s.

Figures come from `experiments/peak/measure.py`, one run each. "Idle" is an otherwise idle virtual machine
with 32 AMD EPYC vCPUs. Its host is shared: during a run, the vCPUs waited for it for 1 to 135 s in all, and
the runs with the longest waits were the worst. "Shared" is 14 cores of a machine at a load average of 50
to 80, with fewer clients, where only CPU profiles and large differences mean anything.

## Roofline

A transaction has 4 table writes and 1.7 kB of rows. Every node stores all of them.

| Resource | Least cost of a transaction | Limit in table writes a second | Measured |
|---|---|---|---|
| One data thread | About 3 µs: 1.1 kB each way through TLS and TCP, four copies of the entry, and a few cache misses. An estimate | 1,300,000 | 14.5 µs before, 10.5 after |
| The one disk, 1.7 GB/s with `dd` | 3 nodes × 1.7 kB × (log, flush and one merge) | 440,000 | 1.13 GiB/s at 318,000 |
| All 32 vCPUs | | | The store takes 9.5 and the clients 14.6 at 318,000 |

So the machine's CPU comes first, and most of it goes to the load generator. The vCPUs share one cache:
with 24 of them busy, every thread is slower, and the profiles are flat lists of cache misses.

## The data thread

| Change | Share of the data thread before it (shared, 80,000 a second) | After (120,000 or 150,000) |
|---|---|---|
| Large batches of storage commands and read pins run on an `apply` thread | 12% | 0; that thread takes 31% of a core at 318,000 |
| Rows are slices of their log entry | Frees and reference counts: 17% | 13% |
| The leader decodes its own entry too, and frees the requests while they are in the cache | 13% | About 5% |
| Collections are in a hash table that is also ordered | 4.8% | 5%: no gain. The miss is on the collection itself, not on the tree |
| Outcomes are a queue instead of a tree | 2.4% | 3%: no gain shown |

Together, on the idle machine for 8 to 12 s: 249,000 acknowledged with the data threads 90% busy
before, and 318,000 at 84% after. Thin link-time optimization showed no gain (64% at 222,000 against 69%
at 235,000, on different commits), and is not on. More data threads were not built, because the thread
is no longer the limit. `MIMALLOC_ALLOW_THP=0` with `MIMALLOC_PAGE_FULL_RETAIN=-1` collapsed at 320,000,
with 3.6 GB resident.

## What degrades in 60 s

| At 240,000 to 320,000, in cores for each node | After 10 s | After 50 s |
|---|---|---|
| Merges | 0.2 to 0.3 | 0.5 |
| Scans | 0.05 | 0.1 to 0.3 |

Neither is large, but they take the machine's last idle cores. Three things then feed on themselves:

- **Clients cost more with a backlog.** They took 14.6 cores at 318,000 acknowledged, and 16 to 18.5 at
  222,000 with a backlog. Each call in flight has its own buffers and future, which then miss the cache.
  The benchmark's tasks held four copies of that future. They now hold one, and row buffers are sized once.
  The gain of that was not measured by itself.
- **Admission refused the busiest tenant with the data thread 60% busy.** It has 40% of its node's load,
  and its blind writes wait for turns, so it had more in flight than all others and counted as dominant.
  Its share now includes a tenth of a second of the others' work.
- **Pacing for small machines took a busy data thread for a congested network,** and spaced rounds by
  10 ms. Shared, at 170,000, the median was 25, 29, 30 and 35 ms with it, and 18, 20, 25 and 68 without.
  A round with 96 requests now starts at once.

None of that made a run of 60 s hold. On the idle machine, with `timeout_secs=10`:

| Commit | Rate | Waited for the host | p99 of each second, ms | Failed calls |
|---|---|---|---|---|
| `f70ca45` | 240,000 | 13 s | 31 to 437 after a start at 1,301; failures from second 36 | 80,189 |
| `38a0375` | 245,000 | 32 s | Failures from the start | 267,447 |
| `38a0375`, 45 s, no conditional transactions | 320,000 | 135 s | Failures from second 3 | 922,622 |
| `e4c67c9` | 240,000 | 68 s | 41 to 121; failures from second 33 | 120,816 |
| `e4c67c9` | 200,000 | 15 s | 20 to 68; seconds of delay from second 44 | 5,823 |

**Three of these runs broke down after the same 9 to 10 million table writes,** warm-up included,
which is 4 GB on each node and 35 GB of disk writes. At 240,000, the logged refusals were for a tenant's
share. At 200,000, most said that writes are faster than the disk, with 10 cores idle. The candidates are
the first second-tier merge of the largest partition, the 13,000 values of the hottest key, and a limit of
the virtual disk on bursts. None is confirmed. The commit that took 21 s at 160,000 is not explained either;
that run had 10 million table writes too. Next: log file counts, flush times and sync times around that point.

At `b5b1881` the breakdown came later, and not at a fixed size: after 12 and 14 million table writes, at 200,000 and
240,000 a second. Another run at 200,000 took 13 million without one. Two tests followed, one run each:

| Test | Result |
|---|---|
| Compaction at 1 times the ingest rate instead of 3, at 240,000 | The p99 of each second fell from 30-92 ms to 23-43, but it broke down after 12 million. Not kept, since merges might then fall behind |
| `dd` with direct writes, in files of 3 GB | 1.7 to 2.0 GB/s for 12 GB, and then 450 to 610 MB/s |

The nodes need about 750 MB/s together, so the disk's limit is now the likeliest cause. That does not explain why goodput
falls so far below what 500 MB/s would carry, with latencies of seconds instead of quick refusals.

**Overloaded sessions did not recover.** Shared, at a load average of 124, 170,000 offered gave 54,000
acknowledged for 72 s, with the sessions taking 6 cores and the data threads 20% busy.

Both are now explained. The disk starts a breakdown: at 260,000, the mean sync went from 2 to 19 ms in second 50, and the disk's
throughput from 1,400 to 580 MB/s. [The clients](overload.md) then made it worse.

## Steady merges

All groups reach eight files together, on all nodes. They then merged at three times the ingest rate, and rested. Every such
wave tripled the p99. Idle, at 260,000 for 60 s:

| Merge rate | Disk, MB/s | p99 of each second in the first 35 s, ms | Files of the largest group | Read threads, cores | Failed calls |
|---|---|---|---|---|---|
| 3 times the ingest (two runs) | 700 to 1,440, in waves | 30 to 141 | | 1.1 and 1.3 | 22,551 and 49,432 |
| The ingest times (files / 48)² | 725 to 960, rising slowly | 29 to 86 | 60 at most | 2.2 | 0 |

A merge takes all the files that wait, so slower merges are wider, and a row is rewritten less often. Part of the saving in 60 s is
only work put off. Reads pay, with a seek in each file. The divisor is now 40, a compromise that was not compared with 48 in
one sitting. At the ordinary load, the fixed 24 MiB/s keeps the files few.

## A node that returns

Five seconds at 180,000 are 380 MB of entries, three times the memory for logs. The follower needed a
snapshot of all data, at 64 MiB/s from each leader, while 76 MB/s of new rows arrived.

| Option | Verdict |
|---|---|
| Read old entries from the write-ahead log | Not built. Its segments mix all groups, so one lagging group keeps them all, and a restart would replay them all |
| The leader writes what it evicts to temporary files | Chosen. It costs nothing without a fault, needs no sync and no format, and may be lost at any time |
| Every replica does | Not built. It survives a change of leader, and doubles the extra writes |

Shared, at 100,000 to 110,000, with a kill and then a freeze of 5 s each:

| Version | Worst p99 of a second after the two returns, ms | Longest commit after them | Catch-up |
|---|---|---|---|
| Archive, at full speed | 212 and 783 | 746 and 2,237 | 2 to 3 s |
| Loads from the archive paced | 302 and 692 | 1,708 and 2,515 | 2 to 3 s |
| All old entries paced | 156 and 116 | 406 and 434 | 4 to 6 s |

The first guess was that leadership transfers caused the delay. The medians showed otherwise: every commit
took 100 to 280 ms while the follower wrote at three times the normal rate. Pacing the archive alone did
nothing, because over half of the backlog was still in memory.

A leadership also waits until its node lags in none of the leader's groups. That was not measured by itself.

## A node that freezes

The stall is the timeout, the election, and the drain of the backlog on two nodes. A shorter timeout for
all would cause needless elections on small machines. So only a node that has missed no heartbeat for 3 s is
suspected after 300 ms, and one late heartbeat restores the 500 ms. Idle, at 180,000, the longest commit went
from 1,118 to 930 ms, and the p99 of that second from 744 to 472.

In that run (`38a0375`), the kill stalled commits for 217 ms. The p99 was about 20 ms before, and 31 to 61
while the node caught up. Six seconds after its return, about when leaderships went back, it was 490 for
two seconds, and one commit took 1,254 ms. Admission may have refused the busiest tenant on the new leader;
that run came before the change to its share, and was not repeated.

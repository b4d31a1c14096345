# Isolation: hot tenants, overload, storms, hot keys and memory

## Problem

Five targets were missed. Bystander p99 was 44 to 58 ms beside a hot tenant and 118 ms in a reconnect
storm, against 25. Refusals under overload took 333 ms, while the backlog of a restart failed 3,871 calls.
`skewed-bursts` had a commit p99 of 2.1 s. A node used twice its memory limit.

Figures marked *idle* are from an otherwise idle 32-vCPU machine. Those marked *shared* are from 14 vCPUs
of a machine that builds kept busy: they show causes, and their latencies are several times too high.
Each is one shortened run, unless a list is given. The causes were found with temporary log lines for
every data-thread round and sync over 6 ms, every slow bystander commit and every turn, joined by time
with `perf record -k CLOCK_REALTIME`.

## The excess stays in the client

The hot node spent a core on refusing, and each refused call was sent up to five times.

| Option | Verdict |
|---|---|
| Refuse locally until the retry-after has passed | Not built: it also fails the backlog of a stall, and admits in bursts |
| A fair queue in the node | Not built: the node would still decode everything, and could not tell a backlog from overload, since a failover's backlog arrives at a node that never stalled |
| A window and a queue for each tenant and partition, in the client | Chosen. The node's limits stay, for clients without it |

The hot node's client thread fell from most of a core to 17% (*idle*). A refusal's p99 fell from 333 to
17 ms, and the restart of all nodes failed no call instead of 3,871.

- **A backlog is told from overload by silence.** A partition that answered nothing for 200 ms has
  stalled, and its queues may be long for four times that. A unit test found the gap in the first version:
  calls failed between 100 ms, when a queue counts as standing, and 200 ms.
- **That grace fed itself.** On saturated cores a growing queue slowed its process, which looked like a
  stall, so the queue grew: 19 s refusals (*shared*). A flow that is already failing calls now gets no
  grace, a queue has at most 8,192 calls, and a waiting call's future is boxed.
- **The backlog of a long outage is sent at eight times its own rate.** Each call waits a further eighth of
  what it has waited, which needs no shared state. Storm p99 went from 118 to 61 ms (*idle*).

**Wrong guess:** that the refusals were what delayed bystanders. With them gone, p99 was 75 ms (*idle*).

## Limits that follow the node

The total limit is what a node completes in 150 ms, so no constant caps a faster node. A dominant tenant's
extra share grows while the others' latency has not risen. The gains of these two were not measured by
themselves. Scans and commits in a turn have their own limits: queued scans filled their tenant's share
of reads, and writes that waited for a turn filled the share that the turn's own commit needed.

## Page faults

Of the data threads' samples inside rounds over 6 ms, 75% were in the kernel, zeroing a new huge page. The
host backs a virtual machine's memory lazily, so one such fault takes milliseconds, and a burst makes the
heap grow by 100 MiB a second. A hot tenant offering 100,000 table writes a second, *shared*:

| Allocator | Bystander p99, ms | Rounds over 6 ms; longest | Acknowledged per second | Peak RSS, MiB |
|---|---|---|---|---|
| Default | 125 | 213; 57 ms | 31,000 | 479 |
| Never return memory | 60 | 184; 23 ms | 22,000 | 461 |
| That, and touch 16 free blocks of 4 MiB every 50 ms | 44 | 57; 20 ms | 33,000 | 660 |
| That, with one block of 64 MiB (chosen) | 35 | 44; 11 ms | 36,000 | 631 |
| No huge pages (chosen under 768 MiB) | 45 | 82; 17 ms | 23,000 | 280 |

The storm had a second cause: describing one collection walked every hold of its partition, and thousands
of reopened write handles stalled a data thread for 100 to 250 ms (*shared*).

## The memory limit

`large-table` with 6 sessions, 4 controllers and 10 workers, and `--memory-limit 160MiB` (*shared*):

| Change | RSS under the ordinary load, MiB | Peak, in the 1.6 GB load |
|---|---|---|
| Before | | 349 |
| Budgets at 7/16 of the limit instead of 7/8, and no huge pages | 158-186 | 232 |
| Freed memory returned after 100 ms instead of 1 s | 133-152 | 196 |
| After 10 ms (chosen: 1 ms per 16 MiB of the limit) | 122-130 | 175 |

The default limit doubled, so its budgets are unchanged.

## Turns on hot keys

`skewed-bursts` with 10 sessions and 3 nodes, *shared*. Each row adds to the one above.

| Change | Turns taken | Ended in a commit | Median read in a turn, ms |
|---|---|---|---|
| A repeat reads only the updates since its last read | 5,157 | 18% | 24 |
| Writes and turns alternate; a participant waits for at most 40 ms | 1,130 | 74% | 52 |
| A participant is aborted at once, and the keys pause for its retry (*idle*, whole workload) | 768-857 | 91% | 9-13 |

- The known cause, a read of thousands of values inside the turn, was the smallest. Half of all turns failed
  because the owner also wrote a key on which another had a turn. A third failed because the end of *any*
  turn released every waiting write, which then ignored all turns.
- Letting a participant wait was worse than aborting it. Its other votes hold back their tables, so the
  tenant's reads wait, among them the reads of other turns, which then last longer.

## Results

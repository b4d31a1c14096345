# Isolation: hot tenants, overload, storms, hot keys and memory

[Credits](flow-control.md) have since replaced the client's throttle and the leader's limits on work in flight.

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

Five later runs peaked at 178, 184, 186, 238 and 265 MiB. Four fell back to 125-136 MiB, but the last stayed
at 265, for a reason that was not found. The default limit doubled, so its budgets are unchanged.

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
- One read in ten inside a turn still took 300 ms. The first guess was that a long wait leaves many updates
  to read, so a waiting transaction now refreshes its snapshot; p90 stayed at 277 ms. The cause was an abort
  that overtook a prepare waiting for a guard: the later yes vote held back its table until recovery. With
  the coordinator settling that vote, p90 is 56 ms (*shared*).

## Results

| Workload | Result | Target |
|---|---|---|
| `overload`, 260,000 and then 520,000 for 6 s, *idle* | 242,000 to 412,000 acknowledged in each second, 328,000 on average; refusal p99 17 ms; 837 MiB; no false expiry | Met |
| `store-restart`, *idle* | No failed call | Met |
| `reconnect-storm`, *idle* | Bystander p99 30 ms | Missed |
| `hot-tenant`, *idle* | Bystander p99 53 ms; refusal p99 9 ms | Missed |
| `skewed-bursts`, with 7 s of bursts in 10 s, *idle*, before the last fix above | Commit p99 5.1 s; bystander p99 62 ms. It was 9.1 s and 119 ms with the client's window alone | Missed |
| A tenth of the tables with an hour's writes each, *shared* | Range read p99 4.8 ms under an hour's hold, and 4.6 ms without | Met |

The last row is `quiet` with 900 tables, 60 tenants, 8 sessions, 2 controllers and 4 workers, no conditional
writes, 38 s of warm-up at 80,000 table writes a second, and 8 s at 8,000. The hold doubled the disk, to 6.4 GB.

What remained then:

- **Hot tenant.** Most slow bystander commits fall in the half second in which the balancer copies the tenant's
  tables. Two imports at a time instead of eight gave p99 57 and 51 ms against 112 and 56 (*shared*), which
  is within the noise. The load generators also keep 18 of the 32 vCPUs busy.
- **Skewed bursts.** The store acknowledges 33,000 to 46,000 of the 48,000 writes a second, and the rest
  queues for seconds. Its extra share stays at the least, because the others' latency does rise. With no such
  share, commit p99 was 1.7 s, and bystander p99 88 ms instead of 62 (*idle*). The two workloads pull this
  limit in opposite directions.
- **Splitting that tenant makes both worse,** since its transactions then have several participants. An unpaced
  data thread is 55 to 70% busy at any load, so the balancer's threshold of 50% always holds. At 85% it did not
  split: 44,000 writes a second instead of 32,000, and bystander p99 90 ms instead of 233 (*shared*). That was
  not adopted, because it is not known whether a saturated 2-core node reports 85%.

## A dominant tenant's share, again

[Fewer splits](balancer.md#when-a-split-does-harm) and [calmer clients](overload.md) removed most of both gaps. Two faults
of the share were left.

- **It punished waiting.** A limit on work in flight is a rate divided by the latency, and a tenth or more of the busy
  tenant's writes wait for turns. It was refused with its data thread 40% busy. It may now always start its least share once in 10 ms,
  or in three times the lowest latency that the node has seen. The first version used the base latency, which rose with the
  burst, so the guarantee vanished when it was needed.
- **The balancer removed it.** Within 6 s it moved all other leaders off the hot node. The tenant was then alone, so it had no
  limit, and its rate doubled. But the other leaders' nodes replicate it. Bystander p99 went from 16 to 24 ms in each second to 39
  to 50. A tenant now also counts as active where its writes are applied, and the p99 stayed at 14 to 23.

Without splits, `skewed-bursts` had a visible p99 of 3.2 s with the former share, and 0.3 and 1.4 s with none. With all changes it
had 132 and 178 ms. Those runs were on a host whose noise alone moves the figure from 82 ms to seconds, so the guarantee's own gain is
not known.

In a reconnect storm, the slow bystander commits fall within half a second. The returning clients then take 15 to 20 cores, and all three
nodes' heaps grow as fast as the host can back them. Sending the backlog at five times its rate instead of eight gave 28 ms against 31,
which is noise. Not kept.

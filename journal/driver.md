# The store's driver: threads, wake-ups and admission

## Problem

The target is half of etcd's commit-to-visible p99 (14 to 23 ms) on half of its CPU (5 cores), and ten
times its peak. The first driver ran `brief.toml` on 3 nodes at 4.0 cores.

Per thread, summed over the nodes:

| Thread | User | System | Context switches/s |
|---|---|---|---|
| `data` | 0.78 | 0.96 | 12,200 |
| `frontier` | 0.27 | 0.75 | 3,300 |
| `log` | 0.17 | 0.56 | 17,100 |
| `client` | 0.17 | 0.20 | 8,300 |

Over 60% is system time. In `perf`, the largest symbol is the unlock at the end of waking another
thread, which in a virtual machine is an interrupt between virtual CPUs. One frontier frame costs about
19 µs of system time. So the cost follows the number of rounds and of sends, not the number of bytes.

Unless noted, figures are from an otherwise idle 32-core virtual machine (AMD EPYC), with
`jovial bench workloads/brief.toml --set topology.store_nodes=3`, 8 s per run, three runs each, alternated.

## Structure, chosen before measuring

- A plane is a task on a single-threaded runtime that also owns its peer links. A peer's message is
  read, handled and answered on one thread.
- Any thread may write to a socket directly. A writer task takes over only when the socket is full.
- A link carries both directions, so TCP's acknowledgements ride on replies.

None of these was measured against its alternative.

## What each change gained

| Change | Store cores | Commit p99, ms | Commit-to-visible p99, ms | Kept |
|---|---|---|---|---|
| First driver | 4.01, 4.14, 4.20 | 4.3, 4.3, 4.7 | 7.8, 7.9, 8.2 | |
| Hold empty appends and downgrades for the next commit | 4.00, 4.01, 4.17 | 4.1, 4.4, 4.5 | 7.6, 8.2, 8.2 | No |
| That, with clients on the data thread | 3.73, 3.81, 3.93 | 3.9, 4.1, 4.2 | 7.7, 7.7, 7.7 | No |
| That, with half the frontier budget instead | 3.65, 3.76, 3.80 | 4.0, 4.6, 4.7 | 9.9, 10.5, 10.8 | No |
| That, with mimalloc instead | 3.79, 3.86, 3.89 | 3.3, 3.6, 3.8 | 6.7, 7.0, 7.3 | mimalloc |

- **Holding back empty appends seemed a wrong guess.** They are over half of the requests, so most rounds
  should have gone. But the data plane already deferred them, and commits and reads alone kept each log
  syncing back to back. The system batches only as much as it must, so it spends what it saves on more
  and smaller rounds. A [later attempt](#cheaper-rounds) did gain.
- **mimalloc** raised the largest node's memory from 203 to 335 MiB.
- **Clients on the data thread** saved one hop, but pacing saves more, and needs a thread that can sleep.

### Pacing

The client thread sleeps between ticks, which are aligned on the wall clock so that the nodes' rounds
coincide. With mimalloc:

| `--batch-interval` | Store cores | Commit p50 | Commit p99 | Commit-to-visible p99 |
|---|---|---|---|---|
| 0 | 3.93, 3.97, 4.10 | 1.7 | 3.7, 3.7, 3.9 | 7.0, 7.2, 7.5 |
| 2 ms | 3.03, 3.08, 3.18 | 3.1 | 5.6, 5.9, 11.8 | 8.8, 9.0, 13.6 |
| 3 ms | 2.67, 2.74, 2.75 | 3.8 | 7.1, 7.2, 7.2 | 9.8, 9.9, 9.9 |
| 4 ms | 2.49, 2.54, 2.54 | 4.5 | 8.5, 8.6, 8.8 | 10.7, 10.9, 11.2 |
| 2 ms, 10,000 frames/s | 2.74, 2.93, 2.95 | 3.1 | 5.8, 6.0, 6.2 | 10.2, 10.4, 10.5 |

Release 0.1.0 had 3 ms. Lowering the frontier budget is a worse trade than a longer tick.

A node paces only while 12 or more connections are active. A client that sends one request at a time
would otherwise be held to one per tick.

**The CPU figures above are too low, by up to an eighth.** The benchmark often missed the sample of a
run's last second, and still divided by the whole duration. Summing the threads' times from `/proc` showed it.

## Where a round's time goes

A trace of every loop of every thread, at 2 ms ticks, gave these medians:

| Stage | µs | Must cost |
|---|---|---|
| From the tick until the data thread has the batch | 230 to 400 | |
| Floor | 250 | 100, one round trip |
| Encoding the entry, and its way to a follower | 130 | 50 |
| Waiting for a sync in progress, and the sync | 200 + 350 | 200 on an idle disk. The three nodes share one queue |
| Back to the leader | 160 | 50 |
| Applying, and the replies | 250 | 30 |
| The client's timer, send and receive | 400 | 100 |
| 40 frames | 1,100 | |

A commit passes through 12 wake-ups. Each takes 35 to 45 µs until the thread runs, and then its caches are
cold. A send that wakes its receiver costs the sender 25 µs. So before any replication, 10,800 replies, as many
receives, 20,000 frames and applying every entry three times take about 1.5 cores. Half of etcd's CPU is 1.8,
and half of its latency needs at least 1,000 rounds a second at 1.2 ms of CPU each. Both together are
out of reach on this machine, so the default goes for latency.

## Cheaper rounds

One run of 6 s each, with TLS. CPU is the sum of the threads' times. Only rows of one group were run in one
sitting. The prototypes are in `experiments/rounds`.

| Design | Tick | Store cores | Commit p50 / p99 | Visible p99 | Kept |
|---|---|---|---|---|---|
| Leaders spread, 40,000 frames/s per node, no downgrades | 2 ms | 3.4 | 3.1 / 5.8 | 7.2 | |
| The same without cross-tenant and conditional transactions | 2 ms | 3.3 | 3.2 / 5.1 | 6.0 | |
| One node leads everything | 1 ms | 3.0 | 2.8 / 5.8 | 7.5 | No |
| | | | | | |
| [Pushes from followers](fan-out.md) | 2 ms | 3.2 | 3.1 / 5.7 | 7.7 | |
| With a barrier before the sync | 2 ms | 3.1 | 3.2 / 6.1 | 8.0 | No |
| Without it | 1 ms | 3.9 | 2.2 / 4.4 | 6.3 | |
| With it | 1 ms | 3.8 | 2.5 / 5.0 | 6.9 | No |
| | | | | | |
| Pushes from followers, historical reads only | None | 4.8 | 1.7 / 3.9 | 6.0 | |
| Empty appends and downgrades wait for a write | None | 4.1 | 1.9 / 3.9 | 6.1 | Yes |
| That, and only one follower gets appends at once | None | 3.9, 4.1 | 2.0 / 4.3, 4.5 | 6.6, 6.8 | No |
| The same three | 1 ms | 4.0; 3.7; 3.5 | p99 4.5; 4.6; 4.8 | 6.5; 6.3; 7.1 | |

- **One leader for everything** was expected to halve the CPU, since it has a third of the messages and frames.
  It saved a tenth: one thread then sends all replies and frames in turn. It would also make one frozen process
  stall every tenant.
- **The barrier** made a node wait for all three leaders' entries and sync once per tick. It removed only a
  quarter of the syncs, since transactions on several partitions and the authority cause rounds between ticks,
  and every commit waited for the slowest node.
- **A spare follower** that gets its appends in batches of 10 ms saves a third of the messages and syncs on
  paper. But a commit then needs two particular disks instead of any two of three, and that tail costs more
  than the shorter queue saves.
- **Deferring empty appends** saves 0.7 cores, and adds about 1 ms to their median. The first attempt had shown
  no gain. Its CPU figures had the sampling error, which is as large, and its latest reads still caused rounds.
- **Moving the plane's timer** whenever its deadline passes unused, to avoid idle wake-ups, changed nothing measurable.
- **Sending peer messages before the storage commands, and commits' replies before others,** changed nothing measurable.

## Congestion on small machines

On three 2-core machines, cutting one's power took goodput to 0 for 18 s. The survivors were saturated
by packets, and the driver made it worse: it closed a peer link after 1.6 s of silence, and gave a new
one 1 s to connect. Now a silent link stays in use while others are dialled, and the tick grows with the
round trip between nodes, so that replies share packets. The client's retries changed at the same time,
so the gain of each part is not known.

## Admission

A queue per tenant with round-robin service was the first idea. A limit on work in flight needs no queue,
refuses at once, and is one comparison. Its versions:

1. A tenant may have half of what is unused of 4,096 table writes, and a request counts for 100 to
   200 ms. A 700 ms failover at the ordinary load made the busiest tenant's commits fail. At 240,000
   writes a second it refused work before the data thread was saturated.
2. A wider limit alone lets one tenant queue a third of it in front of everyone. With a wider limit, the
   short counting period also fails: once latency passes it, the limit no longer bounds the queue.
3. So the limit is 16,384, a request counts for 1 to 2 s, and a tenant may also have no more than all
   others together plus a sixteenth of the limit.
4. Once the balancer had spread a hot tenant, most of its transactions had several participants. At
   14,000 of those a second all three data threads were 90% busy, and replication took 45 ms. So each
   participant now costs 4, and the share is 1/32.

With one tenant offering 600,000 table writes a second for 6 s (`workloads/speed/hot-tenant.toml`):

| Version | Bystander p99, ms | Table writes/s during the burst |
|---|---|---|
| 3 | 265 (one run) | 21,000 to 59,000 |
| 3, with 4 client threads | 143 (one run) | 38,000 to 84,000 |
| 3, with a limit of 4,096 | 57 (one run) | 22,000 to 25,000 |
| 4 | 44, 45, 58 | 33,000 to 44,000 |
| 4, with 3 client threads | 58, 69, 458 | 21,000 to 76,000 |

The target of 25 ms is missed. The hot node's client thread spends most of a core on decoding and refusing
150,000 transactions a second, on the same connections as the bystanders' requests, and the load
generators take 17 of the 32 cores. More client threads did not help. The next thing to try is for the
client library to refuse a tenant's requests itself until the retry-after has passed.

Freezing the busiest node for 4 s at 140,000 table writes a second gave a commit p99 of 452 ms under
version 3 and 343 ms with no limit, with no failure and full goodput in both (one run each). So admission
is not what delays a failover.

## Other changes

Responses to more than 8 clients in one batch are written by another thread. At 240,000 table writes a
second, system time was 0.6 of the data threads' 2.7 cores. At the ordinary load the change moves 0.14
cores off those threads and leaves the latency as it was. Its effect on the peak was not measured by itself.

## Bugs found

- The sync marker was named after the log's path. Running a node from a copy of its directory, and then
  from the original again, found the original's marker and trusted a stale disk. Found by review. It is
  now named after the cluster and the node.
- A tenant's client could list collections under the tenant name `acme/`, because the check split the
  name at the slash. It returned only the tenant's own collections, but the check is now an equality.

## Two small costs at the ordinary load

| Change | Evidence | Gain |
|---|---|---|
| The log's copy of a group scans from its ends, instead of two binary searches before each sync | 11.5% of the `log` threads' samples | Not measured by itself |
| The `prefault` thread skips the range that it touched last time | It took 4 to 7% of a core on each node | None shown: 77% of its remaining samples are the faults of a growing heap |

With both, three nodes take 3.8 to 3.9 cores, against 3.9 to 4.1 in an earlier sitting. Sending is 79% of the `frontier`
threads and 28% of the data threads, so half of etcd's CPU is still out of reach.

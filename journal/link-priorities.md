# Priorities on the links between nodes

## Problem

Heartbeats, votes and entries of 4 MiB shared one queue, which dropped messages above 32 MiB. Each symptom had its own remedy: notices of
busy links, timeouts that were 20 times longer on them, a probe of the bandwidth, followers that voted a leader out, and detours by size.
Messages below 64 KiB triggered none of them, and the probe caused false suspicions.

## Options

| Option | Verdict |
|---|---|
| A connection for each class | Not built. They share the buffer at the bottleneck, so a heartbeat still waits behind bulk data |
| Priorities in the driver, with `TCP_NOTSENT_LOWAT` | Not built. That bounds only the sender's kernel, and the simulator does not run the driver |
| A fixed window, as a relay has | Not built. 256 KiB is 5 s at 50 kB/s, and limits a round trip of 22 ms to 12 MB/s |
| A window that follows the delay | Not built. A receiver that is short of CPU would look like a narrow link |
| **A window that follows the delivery rate, in the plane's routes** | Chosen. A narrow link spreads the acknowledgements out, and a busy receiver sends them together |

The plane knows its queues, and the simulator runs the same code. Relays share the queue of chunks, and keep a window for each channel,
since each has its own reader. Snapshots share the window. Short messages bypass the queue without another copy, and their markers ride on the pings.

Overtaking needed three changes:

- A heartbeat can overtake Raft's probe, which the leader then sent again in full. A repeated probe now has no entries.
- A short part of a transaction arrives long before a large one, and its leader would abort it. The coordinator now postpones that recovery.
  It also records where each request went, so it repeats only those that can be lost.
- Without a probe, only leading shows a node's bandwidth. A congested leader steps down unless its followers have had the same result.

## Measurements

`experiments/links/measure.py`, without TLS and with the data in memory. Both releases ran at once on the same four cores of a machine with a load
average of 90 to 220, for 10 s. **Each figure is one run, and differences below a factor of two mean little.** The new build also has the
[credits for requests](overload.md). The changes were not measured one by one. Each cell has 0.5.0, and then the new build.

| Scenario | Small commits in other partitions: p50, ms | p99, ms | Longest, ms | Bulk, MB/s | Elections |
|---|---|---|---|---|---|
| 24 writers of 250 kB, loopback | 21, 27 | 46, 64 | 49, 67 | 97, 129 | 0, 0 |
| The same at 20 MB/s | 31, 18 | 79, 80 | 105, 204 | 30, 25 | 0, 0 |
| 16 writers of 50 kB at 2 MB/s | 6, 34 | 335, 104 | 384, 198 | 1.95, 1.87 | 0, 0 |
| 16 writers of 30 kB at 1 MB/s | 7, 43 | 472, 275 | 1,036, 326 | 0.95, 0.94 | 7, 0 |
| 3.6 MB on three partitions at 2 MB/s | 5, 4 | 1,882, 129 | 2,237, 538 | 1.31, 1.05 | 10, 1 |
| Reads of 300 kB, one link at 100 kB/s | 4, 4 | 16, 35 | 2,234, 143 | 0.58, 1.05 | 0, 0 |
| Commits of 300 kB, one node at 50 kB/s | 4, 5 | 14, 330 | 1,512, 1,526 | 0.09, 0.03 | 8, 4 |

Earlier runs of 15 s, at different times and loads, had a p99 of 411 and 121 ms for 50 kB, with 8 and 0 elections; 473 and 94 ms for 30 kB, with 15 and 0;
and 1,221 and 198 ms for 3.6 MB. On loopback they had 93 and 259 ms. With a round trip of 22 ms, a commit of 250 kB took 54 and 59 ms.

A wiped node of five, with 30 MB in the cluster, was healthy again after 0.5 to 0.9 s before the change, and 0.6 to 1.0 s after it, in six runs each.
With `--scenario freeze --peak 4000`, the stress test's worst p99 after a node resumed was 153 ms in 0.5.0 and 56 ms in the new build, in one run each.

The simulator's `low-bandwidth` with large commits in the same partitions passed 16 seeds, and then failed in CI. 0.5.0 was never run with them.

| The leader steps down if no quorum is free of congested appends, and | Seeds with a commit over 5 s | Longest, s |
|---|---|---|
| A quorum of followers has not been narrow | 9 of 48 | 12.4 |
| One follower has not been narrow. Suspected links and data in flight count too | 2 of 48 | 9.5 |
| Beside a congested follower, one with a round trip of 250 ms counts too | 5 of 96 | 7.0 |

The last change has no proven gain in the rate. **This stays open,** though [rarer](slow-nodes.md). In the traced seeds, a link lost
its bandwidth with a whole window in flight, and the detours around it saturated the node's other links. The table of real processes precedes the last two rules.

At first an unused window kept its size. Without large commits, 2 of 64 seeds then exceeded 5 s, both after a recovered link had drained its backlog quickly.
An unused window now halves every 400 ms, and none of 96 seeds exceeds 4.1 s. 0.5.0 had none above 3 s in 300. An occasional large message between zones
now needs several more round trips, which was not measured. All other figures here precede this change.

## What did not improve

- On loopback, a bulk load delays small commits as before. The link is probably not what they wait for.
- **Large commits beside a node with narrow links are slower:** one took 9.6 s and one failed, where 0.5.0 took at most 1.3 s. A trace
  showed that the client still took that node for the leader 3 s after it had stepped down. A gateway now redirects a large write while its link to the leader
  counts as congested. Refreshing the topology at the unknown outcome, and sending short replies around the busy link, were tried first: p99 233 ms against 317, and a commit still failed.
  With the redirect, three runs of 20 s on 8 cores had a p99 of 173, 42 and 99 ms, and all seven large commits took at most 1.8 s. 0.5.0 had 55 ms in one run on a busy machine.
- A link that loses its bandwidth suddenly has up to a whole window in flight. It counts as cut until that has arrived.
- Where all links are narrow, a large commit costs up to one election for each follower, and is sent again.

- **Without large commits, a loss of bandwidth still stalls some commits.** In the simulator's `LowBandwidth` fault, 4 of 300 seeds waited 5.1 to 5.9 s at `bde21518`.
  Seed 4 waited 22.7 s at `9145cc6c`, and seed 2 waited 8.1 s at `02facee8`. The cause is unknown. These clusters have no grid.
  With the [verdict on slow nodes](slow-nodes.md) and the shorter failure timeout (`cbdba53d`), 1 of 300 seeds exceeded 5 s, at 5.9 s, and 8 exceeded 3 s. That one was not traced.
  In a seed with 4.8 s, the leader's inbound links were narrow. The rule on narrow links sees only its own appends, so it kept two partitions for 3.4 s, and their election then took 1.25 s.

Not measured: the return of a frozen node near the peak load, the peak of small commits, and the CPU time of a short message.

# A commit's path on a machine with spare cores

## Problem

On `brief.toml` with 3 nodes on loopback, the visible p99 had doubled since release 0.5.0, and the p50 had risen. The targets are 2.5 and 5 ms, on 3 cores.
The suspects were the log's second thread, the hand-offs to helper threads, and the pacing by pressure.

All runs have TLS, the checker and no violation, on an idle virtual machine with 32 AMD EPYC vCPUs. They last 7 s after 3 s of warm-up unless noted.

## The trace

Each node recorded every input, output, sync and round of frames in memory for one second. These are the medians and p99s of commits on one partition, in µs since the gateway's
plane had the request. Both runs have the [direct writes](write-ahead-log.md#both-writes-in-one-system-call) that were not kept.

| Until | Before | Frames on their own thread, no offloading | Least |
|---|---|---|---|
| The leader has the request | 308 / 3,186 | 168 / 663 | 70: a send and a wake-up |
| It has proposed the entry | 386 / 3,422 | 229 / 784 | 90 |
| The gateway has the entry | 681 / 3,787 | 372 / 1,038 | 160 |
| Its sync starts | 975 / 6,444 | 684 / 1,506 | 200 |
| Its sync ends | 1,521 / 6,966 | 1,229 / 2,243 | 490: three processes in a loop of syncs |
| It has applied the entry, and the leader's sync is known | 1,829 / 7,133 | 1,450 / 2,366 | 560 |
| It has written the reply | 1,929 / 7,273 | 1,543 / 2,509 | 590 |
| The client's figure, from its scheduled send | 2,630 / 11,500 | 2,120 / 3,680 | About 800 |

The last column is an estimate from the costs of single operations.

**The p99 came from offloading.** The data threads ran for 70% of the time, in 4,000 batches a second each. A thread that never waits fills any CPU with short batches, so now and then
one passed 80%. It then offloaded and [spaced its rounds](data-threads.md#what-each-change-gained) by 1.5 ms, found itself under 40%, and returned. A commit took 11 ms meanwhile.
The 257 paced rounds of that second were exactly the offloaded ones, so the pacing by pressure had no part on this host.

**The p50 came from frames.** They took a quarter of the data threads' time, in rounds of 260 µs that each of a commit's four hops could meet. The runtime's timers also round up to 1 ms.

## What each change gained

One run each, in one sitting, all with the direct writes. "No offloading" has no pacing either.

| Variant | Commit p50 / p99, ms | Visible p50 / p99 | Store cores |
|---|---|---|---|
| Before, three runs | 2.5 to 2.6 / 11.3 to 12.5 | 3.6 to 4.1 / 13.3 to 14.1 | 2.9 |
| No offloading | 2.30 / 3.9 | 3.28 / 5.9 | 3.09 |
| Also frames on their own thread | 2.17 / 4.7 | 3.10 / 6.1 | 3.60 |
| That thread sleeps until 900 µs after its last round | 2.17 / 4.5 | 2.89 / 5.6 | 3.65 |
| 700 µs, two runs | 2.12 / 3.7, 2.16 / 9.4 | 2.70 / 5.1, 2.74 / 10.4 | 4.05, 3.96 |
| 500 µs | 2.11 / 4.3 | 2.51 / 5.3 | 4.03 |
| 700 µs, and clients on their own thread | 2.26 / 4.5 | 2.84 / 5.5 | 4.16 |
| 700 µs, and outputs on their own thread | 2.55 / 4.7 | 3.15 / 5.9 | 4.42 |
| 700 µs, and syncs at least 600 µs apart | 2.20 / 4.2 | 2.74 / 5.3 | 3.86 |
| 700 µs, with the data in memory | 1.41 / 2.7 | 2.00 / 3.8 | 4.07 |

The second run at 700 µs was under `perf`, and the first under the trace.

The product offloads only when its batches are as long as offloaded rounds would be. It moves the frames while the data thread waits for less than a tenth of its running time, and spaces them by 45 µs for each
subscriber, which is 600 µs here. That much waiting no longer counts as pressure either, which was not measured by itself. A node with two cores or without a spare CPU writes frames as before.

## Higher rates

An offloaded commit takes about a dozen intervals, since a frame that a helper has read waits for the next round. That is needless while the machine has idle cores. One run of 4 to 5 s each, with
the interval changed only while the node has a spare CPU. Cells have the commit p50 and p99 in ms, and the store's cores.

| Rounds / syncs and replies, ms | 40,000 a second | 100,000 | 200,000 |
|---|---|---|---|
| 1.5 / 3, as before | 3.6 / 12.4, 5.8 | 18.1 / 25, 5.9 | 22.2 / 32, 9.1 |
| 1.5 / 1.5 | 3.1 / 10.1, 5.7 | 10.3 / 17, 5.9 | |
| 0.75 / 0.75 | 3.2 / 11.6, 5.7 | 8.3 / 15, 6.1 | |
| 0.5 / 0.5 | 3.3 / 8.2, 5.8 | 9.0 / 15, 8.1 | 17.5 / 35, 10.5 |
| 0 / 0 | 3.6 / 13.8, 7.1 | 6.5 / 14, 9.7 | 14.4 / 25, 10.8 |

The product has 0.75 / 1.5, which keeps the one ratio between the two intervals. At 100,000 it had 12.1 / 20 on 7.3 cores, in one run on another host.

## Result

| | Visible p50, ms | Visible p99 | Store cores |
|---|---|---|---|
| Before, with the product's log | 3.94, 4.13, 3.80 | 14.2, 13.6, 14.4 | 3.4, 3.4, 3.4 |
| With the first two changes, on a second host | 2.81, 2.82, 2.89 | 6.1, 8.0, 6.5 | 4.5, 4.4, 4.6 |
| `5c064884`, on a third, for 10 s | 2.92, 3.02, 3.00 | 6.2, 6.4, 6.2 | 4.5, 4.6, 4.5 |
| Release 0.5.0, alternated with that | 3.72, 4.20, 3.32 | 7.9, 11.6, 6.4 | 4.6, 4.6, 4.7 |

All three targets are missed. The first row is not alternated with the others, and a run of 20 s on a contended host had given it 4.9 to 5.7 cores.

## What stands in the way

- **Latency and cores conflict.** The frames' thread buys 0.5 ms for 0.9 cores, and the controllers take a core more. Waking a controller on an idle virtual CPU is half of that thread's time.
- **The syncs are 0.7 ms of the 2.7.** A sync takes 500 µs here, since six files share one virtual disk, and a commit first waits 300 µs for the one in progress. A second record in flight would
  end the rule that only the last can be torn.
- **The client's side is 0.6 ms:** its timer, two wake-ups, and the wait for the gateway's batch.

# Background traffic

## Problem

On 48 machines of 2 cores, work that no commit waits for was most of a node's requests. And where CPU time was not scarce, the waits that batch this work
had doubled the median append of `brief.toml`, from 6 to 13 ms.

## What a node of 48 did

`growth.toml` in its steady phase, at `eea7ce72`. Requests are from the counters of one client machine (`experiments/background-traffic/count.patch`), scaled to a node.
Packets are from `ss` on one typical node, and CPU time from the profiles of 12. These are three different runs. The machine was busy for 1,330 millicores and its data thread for 520.

| From clients, per second | Requests | Socket writes |
|---|---|---|
| Advances of holds | 1,460 | 10 |
| Advances of sources | 1,300 | 45 |
| Pings | 470 | 470 |
| Renewals, topologies and timestamps | 130 | 120 |
| Commits, reads and appends with rows | 1,060 | 1,030 |

| Connections | Count | Data packets out; in | Bare acknowledgements | MB out |
|---|---|---|---|---|
| Nodes of its cell and column | 17 | 2,380; 3,370 | 410 | 8.7 |
| Subscribers | 12 | 1,090; 90 | 520 | 2.0 |
| Sessions | 16 | 640; 790 | 360 | 1.3 |
| Workers, renewals and standbys | 266 | 850; 560 | 860 | 0.5 |

A packet costs such a machine about 50 µs, so the 12,000 take about half of it. On the data thread, mirrors and frames took 88 millicores. The mean request took about 35 µs
for its decoding, authorization, credits, forwarding, admission and reply, and applying an advance about 1 µs on each replica.

## Changes

| Change | Why | Gain | Cost |
|---|---|---|---|
| **One request has all downgrades of a hold set.** The gateway splits it by leader, and each leader by partition | The request was the cost, not the command | 1,460 requests of clients become 10, and their forwards about 400, by calculation | A mutation that fails is sent again only once all leaders have answered |
| **Frontier updates and advances wait for a batch on links between nodes,** unless an urgent message leaves first | A node announced a commit to its whole column in nearly every round, and frames leave only in every second or third | 5% and 7% fewer packets between 12 nodes, see below | Under full pressure, up to two rounds until a commit is visible, on a link that has nothing else to send |
| **Every wait of an advance follows the interval between rounds,** and is 0 without pressure | It saves only CPU time and packets | On a quiet machine, the p99 of an append falls from 52 to under 8 ms, see below | |
| The replies to a writer's advances gather for 48 ms under full pressure, not 32 | One packet of advances got about seven of replies, each with its acknowledgement | A third of those, by calculation | 8 ms for an advance |
| A client with a watch forwards its short reads through the watch's gateway, unless another gateway has a replica | On a quiet connection a read took about six packets, with its ping and the acknowledgements. Frames carry those | Up to 360 packets a second, by calculation | Those reads no longer spread over three gateways, until eight are pending |
| An advance counts as late only 100 ms after other calls | The slowest of a writer's 28 was usually late, and caused a check of its gateway | Up to 55 checks a second, of four packets each, by calculation | A writer that only advances leaves a gateway that answers pings but reaches no peer 100 ms later |
| A ping for silence replaces the periodic one | | About 40 pings a second, by calculation | |
| A client computes the columns once for each topology | It did so after each periodic ping | 32 of a client machine's 3,000 millicores | |

All mutations of the shared request have one attempt, since each partition records outcomes by itself. A mutation that is sent again alone keeps that attempt. With a new one,
a late copy of the shared request could raise a hold that was released and acquired again meanwhile.

## Measurements

Two clusters of 12 nodes ran at the same time on the same 4 cores, so that they met the same noise. Each had 2,500 table writes a second, 25 controllers and 50 workers, for 12 s. Both had the waits that follow
the rounds, and the second also the shared downgrades, the batched links and the longer gathering. A node has 3 links to its column here, and 15 in a cluster of 48.

| Per node, in two runs | Without | With |
|---|---|---|
| Data packets to nodes, per second | 1,131, 1,107 | 1,071, 1,030 |
| Data thread, millicores | 126, 119 | 122, 119 |
| Commit p50, ms | 46, 47 | 45, 52 |
| Visible p50, ms | 62, 58 | 54, 64 |

So at that size the packets fell, and no change of CPU time or latency was shown. In two runs in turn at a higher load, a node's clients sent 707 requests a second without and 551 with the changes.

A small `brief.toml` ran on 3 nodes with TLS: 60 workers, 1,800 sources and 1,000 table writes a second. `eea7ce72` and a build with this release's other changes too ran at the same time on the same 6 cores.
Each setting ran three times. Compilers disturbed the runs in brackets, so the nodes were under pressure.

| Milliseconds | Before | After |
|---|---|---|
| Loopback with only explicit holds: any append, p50 | 2.8, 3.6 (21) | 2.1, 2.5 (18) |
| Its p99 | 52, 53 (73) | 4.4, 7.3 (75) |
| Commit p99 | 4.0, 5.9 (57) | 4.0, 5.6 (51) |
| Zones 20 ms apart: any append, p50 | 33 (36, 45) | 23 (28, 45) |
| An append with rows, p99 | 56 (78, 89) | 53 (71, 85) |

**Between zones that p99 is still 2.6 round trips, not 2.3.** The full `brief.toml` was not run here.

On 48 machines, one run had all of those changes, the periodic pings and the columns, and this release's changes to reads, encoding and hops too. Its machines were others, on which unchanged functions took about 15% longer.

| Steady phase | `eea7ce72` | After |
|---|---|---|
| Packets that the median node sent, per second | 6,940 | 5,730 |
| Its admission and routing, millicores | 58 | 55 |
| Of that, requests that gateways had forwarded | 12.6 | 9.9 |
| Its mirrors and frames | 80 | 72 |
| A client machine's calls for downgrades; its columns | 20; 39 | 4; 7 |

**Wrong guess: that the shared downgrade would save 34 millicores of a node.** That took each advance for a mean request. But the 184 of one controller arrived together, and found the CPU's cache warm.
The saving is at most 15.

## Not built

| Option | Why |
|---|---|
| An owner's frontier in its lease renewal | An exception must reach its partition before the frontier does. With 5 workers leaving each second, about a third of the partitions have one in each advance, by calculation, so most requests to leaders would remain |
| One request for all advances of a writer | Its 28 partitions have 21 leaders, so the forwards remain, and it would save under 30 millicores. Every source would wait for the slowest leader, and so would its next append |
| A ping delay that follows the latency of replies | It would remove most pings, and 5% to 8% of the packets. But a loaded client would find a frozen gateway later, by about 50 ms |
| Heartbeats from the gateway instead of pings | A silence must still end with a packet every 30 ms. An append of 96 ms takes 6 packets instead of 7, because the pings had carried the acknowledgements. Without either it takes 4 |
| Paced frames less often under pressure | They are most of the frames' bytes, but 50 ms is promised |
| Applying a mirror's updates only just before a round of frames | The publisher alone, on one node's share of `growth.toml` with cold caches, took 30, 32 and 37 millicores against 32, 32 and 32. Its profile is flat: no function has a quarter |
| Prefetching the cursors and the lagging tables of a round of frames | The same test took 31 to 33 millicores in five of six runs, and 21 in one, against 28 to 31 |
| An append that follows an advance in flight, without waiting for it | Only its caller can name the advance's upper as the expected one, so it needs a new call, and a change to the benchmark's workers. Without it the p99 between zones is at least 2.5 round trips, by calculation |

# Frontiers by cell

## Problem

Every node mirrored every partition, over a feed with its own messages and renewals, and with all sinces once a second. A frame
had every partition that had changed, and searched the subscriber's list for each change. Profiles on 6 and 24 nodes, extrapolated to
`growth.toml`, put frames and mirroring at 270 of a node's 1,060 millicores. An idle node of 48 took 111.

## Choice

| Change | What its cost follows |
|---|---|
| A node mirrors only the partitions that it has subscribers for, and sinces only on request | Subscriptions, not partitions or collections |
| One node feeds all partitions of its cell, in one numbered stream with one renewal. The batches for different mirrors share their updates | Cells, not partitions |
| Each collection has a bitmask of its watchers, and each partition a log of watched changes | Changes, not changes times subscribers |
| A pushed frame has only the partitions with a watched commit | Commits, not all partitions that changed |
| A watch that gains a collection takes over the other partitions of its previous stream | One partition's list, not the whole watch |
| Idle partitions tick at the same multiples of the timeline's clock | Nodes, not partitions |

A new subscriber on a node that had none waits a round trip for its snapshots. A lost batch costs a snapshot of every feed from that node.

## Measurements

The machine was shared, with a load average of 45 to 200 on 32 cores. Counts are reliable, and CPU times are not within a factor of 1.5.

**The publisher alone,** old and new code on the same generated input: one node's share of `growth.toml`, with 192 partitions, 20,000 updates a second
and uniform tenants. Rounds are 5 ms apart, with 4 MiB of other memory written between them. It includes encoding, and no socket. Six alternated runs:

| 8 subscribers | Before | After |
|---|---|---|
| Millicores | 57, 58, 74, 90, 96, 99 | 23, 23, 30, 34, 36, 48 |
| Partitions in frames, per second | 156,000 | 42,000 |
| Frames, kB/s | 3,850 | 1,290 |
| Millicores with 40 subscribers, one run | 564 | 113 |

So the estimate of 170 for building frames was about twice too high.

**An idle node of 48,** with 150,000 collections and TLS. The clients were killed after the set-up. One run for each row but the first:

| | Millicores | Socket writes/s | Syncs/s |
|---|---|---|---|
| Before | 109, 117 | 918, 928 | 18 |
| These changes, and batching by load. Profiled | 66 | 415 | 5 |
| With the grid and the timeline's hubs too | 56 | 276 | 5 |

The same with the benchmark still running, which watches 0.1% of the collections and samples 200 sinces a second. All were profiled:

| | Millicores | Socket writes/s | Syncs/s |
|---|---|---|---|
| Before | 145 | 1,228 | 48 |
| Feeds on demand and by cell | 89 | 710 | 44 |
| Aligned ticks, slower storage ticks and batching by load too | 83 | 663 | 39 |

The samples are log entries, and hide what the aligned ticks save.

**The target of 25 millicores is missed.** What an idle node still sends, per second:

| Messages | Count |
|---|---|
| Pings and pongs, on both planes | 113 |
| Raft's keepalives and heartbeats | 110 |
| The timeline's probes, with their second hops | 92 |
| Idle ticks | 15 |
| Reports to the authority and the catalog | 8 |
| Frontiers | 0 |

Each probe makes its link count as used, which costs a ping and a pong in both directions. So the next steps are to let an answer
count as a pong, to probe less often when idle, and to align the planes' timers.

**Under load no gain was measured.** An eighth of `growth.toml` on 6 nodes of one core, without batching by load, took 673 millicores before and 670 after (one profiled
run each), with 12% fewer bytes of frames. The frontier code's own symbols went from 13 to 12 millicores, and are 8 of 313 with batching. At this size, a frame costs its socket
write. On 24 nodes, the first version below took 281 against 268, at a load average of 200. Nothing was run under load on 48 nodes.

The same 10,000 table writes a second, without reads and with all nodes on 8 cores, took 3.7 cores on 6 nodes and 7.0 on 24 before. With all of this release's changes
they take 2.2 and 5.3 (one run each). That ratio of 2.4 misses the target of 1.5: each of the 24 nodes still syncs 240 times a second and writes 2,500 times.

## What failed

- **A list of watchers for each collection,** with each source upper pushed to each cursor. With 7 watchers the list left the entry's cache line, and applying
  updates took 8.3 millicores on 6 nodes, against 4.5 with the bitmask and the shared log.
- **Asking for snapshots at each gap.** A path that reorders batches makes gaps of the snapshots too. The simulator showed 24,000 requests a second, and a link
  6 s behind. An interrupted feed is now requested again at the next check, within 100 ms, and at most once in 500 ms.
- **An immediate first frame.** It was empty on a node that had no snapshot yet, so it now waits for one, or for the keepalive.

## Not built

| Option | Why |
|---|---|
| One encoding of table uppers for all subscribers | Encoding takes 0.5 millicores on 6 nodes, and frames differ in their partitions |
| Demand for single collections | By calculation, 57% of the collections have a watcher on a given node of `growth.toml`, and each new subscription would wait for a round trip |
| A hub that merges the cells' updates | It adds a hop, and the hub has the load that each node has now. Requests already use the column's links |
| Polling for sinces | 400 controllers would each ask 192 partitions every second |
| A faster cache in the client | Its lookups are 3 of a controller's 31 millicores |

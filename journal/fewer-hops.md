# Fewer hops on a grid

## Problem

On 48 machines of 2 cores a message takes 5.5 ms from one node's round to the next one's, and a commit made about ten such hops: a median of 73 ms, against 43 in the skeleton.
The slowest 1% took 414 ms, of which 199 came *after* the acknowledgement, although 70% of them had one partition. The likely cause is an undecided transaction on one of their tables.

| Step | The store had | The skeleton has |
|---|---|---|
| To the leader, with the floor | 4 hops: the gateway's hub, the other replicas, the leader's hub, the leader. The request's own 1 or 2 hide behind them | 2 to 4, on packets that leave anyway |
| Publication | 4 hops, beside a replication of 2 and a sync | Any newer report |
| From a follower's sync to the gateway | 2 or 3: the acknowledgement, perhaps a transit, the reply | 1: the replica in the gateway's column answers |
| From the votes to the frontier | To the gateway and on to the leaders, each in 1 or 2 hops, then an entry and a sync | None. It announces each part alone, which the store must not |

## Changes

None adds a kind of message, so none waits for a cluster version.

| Change | Cost |
|---|---|
| Each replica sends its vote to the other participants' replicas in its column | 36 short messages for four participants in four cells, on links that carry frontiers anyway |
| A gateway with no link to the leader has the follower of its column answer too | A short message and a second reply |
| No hubs below 20 nodes, and direct links to the timeline's replicas | Up to four more links for a node |
| A hub's value follows the clock while it relays | A latest read's floor is up to a hop more recent, so it waits as much longer for entries in flight. That was not measured |
| No probe for a leader whose outcomes keep arriving, or whose vote takes less than three times the mean | A coordinator that misses a new leader's announcement finds it after up to 400 ms instead of 60, under load only |

The last saves messages and no hop. A coordinator probed three replicas every 20 ms for each vote or decision that took 60 ms. On a starved node of 12, probes and their answers were a third of all messages.

A later profile of the burst showed the other costs: about 15 millicores of a node for the messages, and 200 in one search on the largest tenant's leader. That is probably the search for a decision's lock
among all commands in flight, since a follower's vote now often precedes the leader's. It now runs only for a lease that has asked for a lock. The profile was not repeated, and the search for the guards of a resent write is as long.

## Counting hops

The simulator's failover workload has 500 commits a second. With messages of 1 ms on average, syncs of 0.5 and no CPU cost, its milliseconds are hops. They include
the jitter, by which a wait for three of five messages exceeds one hop. The cells have the median commit on one partition, the median time until one on several is visible, and the visible p99 of all blind commits, for one seed.

| Variant | 12 nodes | 36 nodes |
|---|---|---|
| Before | 9.6; 12.9; 18.0 | 11.3; 15.9; 19.1 |
| Votes along the columns, and replies from a follower | 9.6; 11.2; 17.4 | 11.2; 12.5; 15.4 |
| Also the clock, unasked summaries and a gateway in a follower's column | 9.3; 10.8; 13.8 | 11.0; 12.4; 15.1 |
| Also two hubs for each node | 8.6; 10.3; 12.8 | 10.2; 11.6; 14.1 |
| The second row without hubs | **7.4; 8.8; 10.9** | 7.8; 9.3; 11.7 |

## On 48 machines

`growth.toml` ran without its burst for 108 s, and the variants took turns every 4 s. The switches are in `experiments/small-machines/fewer-hops.patch`, which applies to `e0dc6d85`.
Each figure is the geometric mean of nine seconds, and a visible latency also that of all controllers. **The hosts were contended:** the median store machine lost 0.24 of a core, and one hub 1.2. All rows have the fewer probes.

| Variant | Commit p50 / p90, ms | Visible p50 / p90 / p99 | Kept |
|---|---|---|---|
| Before. Its turn followed that of the last row, which may have slowed it | 113 / 200 | 137 / 257 / 423 | |
| Votes along the columns, and replies from a follower | 102 / 180 | 121 / 223 / 458 | Yes |
| Also the clock, unasked summaries and a gateway in a follower's column | 96 / 166 | 114 / 201 / 391 | The clock |
| Also two hubs, of the node's column | 93 / 172 | 113 / 216 / 445 | No |
| That without the clock | 101 / 187 | 123 / 225 / 394 | |
| Two hubs, and every part waits for a floor | 95 / 164 | 114 / 200 / 394 | No |
| Two hubs of any column, and a gateway in the leader's column | 92 / 164 | 111 / 205 / 396 | No |
| That with the column before a gateway's prompt pings | 98 / 185 | 118 / 225 / 401 | No |
| No hubs, and direct links | 132 / 267 | 164 / 329 / 603 | Below 20 nodes |

- **The median falls by a sixth, and the p99 does not move.** One second's p99 ranged from 210 to 1,000 ms within a variant.
- **The clock gains 8 to 10 ms by itself,** from the fourth row to the fifth. That is all of the third row's gain, so its other two parts were dropped. The trace had hidden this: it shows a median of 0 for publication.
- **Wrong guess: that the variant with the fewest hops would win.** Without hubs each replica exchanges packets with 43 nodes, and the hubs' machines already sent up to 13,000 a second.
- **Wrong guess: that a second hub would cut the tail.** With its report, any third replica has a majority a hop sooner, and a starved hub has a substitute. It gained 3 ms at best, and doubles the members of a hub.
- The limit of 20 nodes is not measured. On 12 machines hubs [cost 4 ms and saved no packets](small-machines.md#fourth-attempt-batching-by-pressure-the-grid-and-direct-connections), and on 24 nodes that shared 6 cores they [won](grid.md#measurements).

### Shorter waits

A second run on those machines had two hubs throughout, and six seconds for each variant. Syncs, replies and frames are otherwise two rounds apart.

| Variant | Visible p50 / p90 / p99, ms |
|---|---|
| No change | 119 / 215 / 401 |
| A sync in each round | 113 / 203 / 372 |
| Replies in each; frames in each; all three | 121 / 222 / 390; 126 / 241 / 426; 121 / 203 / 323 |
| All three, with rounds of 6 ms | 118 / 195 / 342 |
| Rounds of 2 ms, with replies in every second one | 121 / 231 / 479 |
| The hubs' rounds 2.5 times as long | 122 / 211 / 329 |

None was kept. The machines are as busy as they can be, so each wait that is removed returns as a wait for a core. More syncs may gain 5%, and their CPU time would be missing in the burst.

## On shared cores

12 nodes had 3 cores of a busy machine, at 6,000 table writes a second. The variants took turns, with eight seconds each. The nodes filled their cores in all of them, and differences under a fifth mean little.

| Variant | Visible p50 / p99, ms |
|---|---|
| Before | 35 / 80 |
| As kept | 35 / 73 |
| A sync in each round; replies in each; frames in each; all three | 42 / 82; 47 / 99; 43 / 93; 49 / 104 |
| Rounds of at most 2 ms | 46 / 126 |

So fewer hops showed no clear gain where the cores bind, and every shorter wait lost. `quarter.toml` itself was not run.

## Five nodes in three zones

One run had a visible p99 of 4.2 round trips of 20 ms, against 2.1 on three nodes. That was not reproduced on an idle machine, since none was at hand, and the protocol does not explain it:

| Visible p99, in round trips | 3 nodes | 5 nodes |
|---|---|---|
| The simulator, blind commits at their own session | 1.7 | 2.1 |
| A fifth of `brief.toml` at a round trip of 100 ms, on a busy machine | 2.4 | 2.8 |
| A quarter at 20 ms, while the delay's error had a p99 of 3.5 ms | 2.6 | 2.9 |
| The same of blind writes, while that error was 10 and 16 ms | 4.7 | 5.8 |

A client with two near gateways adds no [witness](one-round-trip.md#witnesses), so a commit that its own zone leads takes two round trips. That is the 0.4. A witness needs the same replicas and a leader that the client has pinged,
and such a client has only one distant gateway, so most of those commits would find none. The last row shows how scheduling delays add whole round trips at 20 ms, and five nodes took a third more CPU time than three.

## What stands in the way

- **The p99 follows the slowest machines.** A commit needs its gateway, its leader, two hubs and a follower, and a table waits for the slowest participant of every undecided transaction on it.
  Only replies, votes and floors have a second path. The leader has none but its replacement.
- **Packets pay for hops.** Each hop that is left can be removed only by more links, and a machine has no packets to spare. A client with a link to a follower in each cell would save one.
- **The floor precedes the stamp.** To run it beside the replication, its result would have to be [in a log](one-round-trip.md#the-gateway-that-leads-its-partition).

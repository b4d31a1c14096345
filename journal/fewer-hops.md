# Fewer hops on a grid

## Problem

On 48 machines of 2 cores a message takes 5.5 ms from one node's round to the next one's, and a commit made about ten such hops: a median of 73 ms, against 43 in the skeleton.
The slowest 1% spent 200 of their 450 ms *after* the acknowledgement, and 70% of them had only one partition. They waited behind an undecided transaction on one of their tables.

| Step | The store had | The skeleton has |
|---|---|---|
| To the leader, with the floor | 4 hops: gateway, its hub, the other replicas, the leader's hub, leader. The request's own 1 or 2 hide behind them | 2 to 4, on packets that leave anyway |
| From the followers' sync to the gateway | 2 or 3: acknowledgement, perhaps transit, reply | 1: the replica in the gateway's column answers |
| From the votes to the frontier | Vote to the gateway, decision to the leader, each in 1 or 2 hops, then an entry and a sync | None. It announces each part alone, which is wrong |

## Counting hops

The simulator's failover workload has 500 commits a second. With messages of 1 ms on average, syncs of 0.5 and no CPU cost, its milliseconds are hops. They include
the jitter, by which a wait for three of five messages exceeds one hop. Medians, and the p99 of all blind commits, for one seed:

| Variant | 12 nodes: commit | Visible, several partitions | Visible p99 | 36 nodes: commit | Visible, several partitions | Visible p99 |
|---|---|---|---|---|---|---|
| Before | 9.6 | 12.9 | 18.0 | 11.3 | 15.9 | 19.1 |
| Votes along the columns, and replies from a follower | 9.6 | 11.2 | 17.4 | 11.2 | 12.5 | 15.4 |
| That, with no hubs and direct links to the timeline | **7.4** | **8.8** | **10.9** | **7.8** | **9.3** | **11.7** |

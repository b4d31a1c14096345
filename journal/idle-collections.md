# Idle collections

## Problem

With 1.5 million empty tables and 200 commits a second, commit p99 was 184 ms, and a restart stalled commits for 4 s. The guess was the pass
that advances every since. A profile gave it 10% of the nodes' samples. The largest symbol, with 42%, was an iterator that fits the search for kept
copies in each report to the catalog, which looked up every collection of the partition twice a second.

## Changes

| Pass | Now |
|---|---|
| Each report searched for kept copies and for dropped collections | Both have an index |
| Every replica advanced every since, from every hold, once a second | The leader lists the written and the dropped collections and 256 others, in batches, and only it reads holds |
| The metrics of lag and of holds visited every collection or hold | They visit the active collections, and the sets |
| A new leader logged every placement again | It compares them, in one pass, and logs those that differ |
| A catalog snapshot was inserted entry by entry | Its indexes are built at once |
| A restarted node took its leaderships back, and then paused to load the catalog | It does not count as stable until it has the catalog |

The alternative was a since that is computed on demand from the holds. Every historical read would then search the hold sets, and the unlogged
downgrades would make replicas disagree. Advancing on demand leaves the since a plain field, which only an entry changes.

## Measurements

`benches/large_state.rs`, with the nodes and the clients on 12 cores of a heavily loaded machine. The changes were measured together, not each by itself.
Other changes lie between the two builds too, among them the merging at gateways, the batching by load and the single sync. Both have trailing holds.

| | Before, one run | After |
|---|---|---|
| 1.5 million collections: commit p99, ms | 106 | 7.5 |
| Store cores | 1.16 | 0.50 |
| Longest commit in each of three restarts, s | 1.2, 1.2, 2.6 | 0.19, 0.35, 0.32 |
| 30 million holds: commit p99, ms | 250 | 286, 71 |
| Store cores | 2.04 | 2.00, 1.55 |
| Longest commit in a restart, s | 1.1 | 0.49 |

The first run after the change had the default `--memory-limit` for the holds, and the second 20 GiB. Whether that or the machine's load explains
their difference is unknown.

**The target of 25 ms with 30 million holds is missed.** What is known:

- The 2,000 owners run on the same cores, and their threads were the busiest there. The library still passes over every hold several times for each advance.
- The search for the lowest holds is the largest term in the store, at 14%. A partition has 2,000 sets, and each batch searches them all.
  An index from a collection to its holds would remove that.
- A checkpoint still encodes all collections and holds of a partition on the data thread.

The storage quotas still measure every collection that has rows twice a second, on another thread, and the catalog's leader visits every tenant.

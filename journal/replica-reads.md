# Reads on any replica

## Problem

Only leaders served reads. In three zones, most reads therefore crossed a zone twice, a listener polled for each batch, and a hot tenant's reads all
went to one node.

## Decision

One read path serves leaders and followers. A replica checks each page against its own applied state, so a stale one is exact or passes the read on.
A latest read on a follower needs its floor to be closed. Instead of a log entry for that, the leader promises that no later entry takes a stamp up to
the present. The model `promises` checks this with a deposed leader. Busy listens keep several polls outstanding, which gives pushed pages under the
existing credits.

## Measurements

A reduced `brief.toml` (9 sessions, 9 controllers, 24 workers) in three zones 20 ms apart, for 10 s on a loaded machine. Figures are medians in round
trips, of two alternated runs. The later build also has batching and frontiers on demand, so the gain of each change by itself is not known.

| Call | 3 nodes, before | After | 5 nodes, before | After | Target |
|---|---|---|---|---|---|
| Rows at a listener | 2.19, 2.22 | 1.90, 1.74 | 2.20, 2.26 | 1.98, 1.98 | 1.8 |
| Latest read | 1.95, 1.97 | 1.44, 1.25 | 2.03, 2.10 | 1.47, 1.46 | 1.3 |
| Historical read | 1.04, 1.03 | 0.12, 0.05 | 1.06, 1.07 | 0.13, 0.13 | 0.1 |
| Commit | 1.30, 1.42 | 1.54, 1.38 | 1.32, 1.48 | 1.64, 1.63 | No worse |

Commits were slower in three of the four pairs. The cause is not known; batching under CPU pressure is the first candidate.

# Holds

## Problem

600,000 holds each move once a second, which is 75 changes for every table write. They were expected to
be the bottleneck.

A hold set is one sorted array of (collection, timestamp) per owner and partition. A downgrade is one request
per partition, applied by a linear merge. At first every downgrade went through the log, which gives fencing,
exactly-once and the order against compaction with no further mechanism.

## Four kinds of downgrade

[`experiments/protocol-variants`](../experiments/protocol-variants/README.md) has them all. These are three
alternated runs of 6 s each of `workloads/speed/quiet.toml`, on an otherwise idle machine with 32 vCPUs. No run
had a violation, and compaction lag p99 was 1.0 s in all.

| Downgrade | Log, MB/s | Applying + lowest holds, ms/s | Store cores | Largest node, MiB | Commit p99, ms | Visible p99, ms |
|---|---|---|---|---|---|---|
| Timestamps, as differences between neighbours (`logged`) | 7.7 | 11 + 9 | 4.02, 3.93, 3.71 | 305-318 | 5.4, 3.5, 3.4 | 9.0, 5.7, 5.5 |
| Each hold's advance since its last downgrade (`deltas`) | 6.4 | 9 + 9 | 3.94, 3.91, 3.69 | 282-309 | 3.4, 3.4, 3.1 | 5.9, 5.8, 5.7 |
| One advance per owner and partition, with exceptions (`frontier`) | 6.1 | 16 + 9 | 4.06, 4.01, 3.71 | 277-291 | 3.8, 3.5, 3.0 | 6.6, 6.2, 5.6 |
| Out of the log, but for one in 5 s (chosen) | 5.9 | 9 + 3 | 3.93, 3.99, 3.61 | 265-287 | 9.5, 3.4, 3.1 | 11.1, 6.0, 5.6 |

Runs this short overstate the last row's log, because they see much of the logged round. In two runs of 9 s on a
shared machine it was 5.5 MB/s against 7.7, 6.4 and 6.1. About 5 MB/s of each figure is not downgrades.

- **The choice is about bytes, not CPU or latency.** Cores and tails do not differ by more than the noise. With no
  downgrades at all, the store used 0.1 of 3.7 cores less (two runs), so no design could gain more. The 9.5 ms
  is from the first run after the build.
- **No spike reaches the data thread.** The longest downgrade took 0.5 ms, apart from 5.3 ms in that first run,
  and the longest search for a partition's lowest holds 0.7 ms.
- **A literal frontier would have no holds on it,** since each trails its upper by its own lag. A common
  *advance* fits the tables of a partition, which share an upper, and leaves every source as an exception.
- **Relative encodings need a known base.** After an unknown outcome or a move, the client must fall back to
  timestamps, and a mistake raises a hold too far. A mistake in an unlogged downgrade only leaves it too low.

Memory is 16.1 bytes per hold and replica when everything is logged, and 18.4 now, because a leader has 24. That is
the capacity of the arrays in running nodes. The target is 32.

## Keeping downgrades out of the log

| Danger | Rule |
|---|---|
| A fenced owner's downgrade is accepted | The attempt is still logged, without its timestamps, and the leader applies them only if it is admitted |
| A duplicate raises a hold that was released and taken again | An attempt is admitted once |
| Replicas disagree on a since | Applying an entry never reads the unlogged timestamps. The leader logs the lowest hold on each collection |
| A hold is acquired between the leader's search and the entry's apply | The leader includes the acquisitions and imports in flight. The planted bug `ignore-hold-in-flight` fails at seed 122 |
| A last downgrade is lost with its leader, and compaction stops for good | The client repeats it in a logged downgrade within 8 s |

With two nodes killed in turn on a busy machine, compaction lag p99 was 1.7 and 1.5 s, against 1.1 and 1.0 with every
downgrade logged. An earlier run had 11.2 s, with a commit stall of 4.6 s. Its logs were not kept, and [its cause is unknown](bugs/stall-after-two-kills.md).

The first idea was for the leader to log the holds that had stopped moving. A crash before that would still lose
them for good, and only the owner can know. So the client chooses, and the store needs no timer.

## Where holds did cost time

- **In the controller.** It has one thread, and visited its 15,000 holds in hash order, with a cache miss for each
  handle. They are now in the order of a request, and a handle has its id inline. The p50 of a whole downgrade fell
  from 14.7, 13.9 and 11.8 ms to 11.5, 9.1 and 9.9 (8 controllers, shared machine).
- **In `describe`.** Finding the lowest hold on one collection walked every hold of the partition, which stalled the
  data thread for 100 to 250 ms in a reconnect storm. It now searches each set. The gain was not measured by itself.

## Release

The design had an ordered release feed. It needs an acknowledgement from every partition before it can be
truncated, and a moved collection must catch up on it. Instead each node mirrors the set of released
leases, and a leader compares its own owners with that set once a second. Nothing is acknowledged, and a
hold that arrives late, by a move or in a delayed request, is found by the next comparison.

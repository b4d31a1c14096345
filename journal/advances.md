# One advance for each writer

An empty append cost 78 µs over all nodes, against a roofline of 1: its own packets, forward, command and reply. A worker's 30 sources span about
28 partitions, so grouping by partition within one writer gains little.

| Option | Outcome |
|---|---|
| Idempotent advances without attempts | Not built. After a lost reply, a fenced or mismatched repeat cannot tell whether the first send applied |
| One request for all partitions, which the gateway splits and gathers | Not built. A stalled partition delays the reply for the others, and one denied source fails them all |
| One mutation for each partition, in one packet to one gateway | Chosen. Retries, credits and authorization are unchanged |
| The gateway merges what it has deferred, by partition | Chosen. It needs no timer of its own, and serves empty appends and holds too |
| Writers of one gateway advance at the same instant | Not built. Without it, little merges at 48 gateways and 200 partitions |

An advance skips a source whose append has an unknown outcome. Otherwise the repeat of that append would find a higher upper and take its rows for stored.
The `advances` model has that counterexample. A forced recovery fences the write handle, so an advance carries no history version.

## Measurements

An eighth of `growth.toml` without its burst: 6 nodes on 6 shared cores, with TLS, for 7 s. Each row is one run on a busy machine. Packets are
per second, at the median node.

| Empty appends | Merged | Store, millicores | Packets to nodes; to clients | Syncs | Worker, millicores | Commit p50 / p99, ms | Empty append p50, ms |
|---|---|---|---|---|---|---|---|
| One by one | No | 3,308 | 5,163; 5,927 | 873 | 8.2 | 7.5 / 17 | 15 |
| One by one | Yes | 2,346 | 1,545; 3,063 | 286 | 9.1 | 30 / 55 | 44 |
| One advance | No | 2,492 | 2,220; 2,770 | 370 | 2.7 | 21 / 44 | 54 |
| One advance | Yes | 2,476 | 2,924; 3,228 | 505 | 2.6 | 13 / 48 | 48 |
| None | | 2,792 | 2,944; 2,799 | 475 | 2.1 | 15 / 38 | |

Only the worker's saving is established. The store's figures follow the batch interval, which the machine's other load set: the run without
any empty append cost more than three runs with them. So the gain of merging, the cost of an advance and the effect on commits are unmeasured. Repeat this on an idle machine.

## The latency of an advance

Between zones 20 ms apart, advances took the p50 of an empty append from 2.05 round trips to 2.7, and the p99 of an append with rows from 2.3 to 3.7. An append needs its source's upper, so it
waits for an advance in flight, and at one advance a second that is 5% of them. Before, a source's previous append was always a second old. The advance was slow for three reasons:

| Cause | Change | Empty append p50 / p99 after it, round trips | Append with rows, p99 |
|---|---|---|---|
| | Before, in a run of its own | 2.81 for all appends, p50 | 4.01 |
| Every reply waited for the client's last, which is that of a partition in its own zone | A reply waits for at most 10 ms | 2.64 / 3.75 | 3.87 |
| A merged request had no watch, so only its leader answered it | The gateway's replica answers. The watch's key is a hash of all members' attempts | 2.15 / 3.39 | 3.67 |
| The leader held it for the next entry | Not if its followers are distant | 2.10 / 3.14 | 3.58 |

Those are single runs of 10 s on 12 shared cores, which add about 0.3 round trips to everything. On an idle 32-core machine, in three alternated runs of 12 s, all three together took
the empty append from 2.72-2.74 / 3.61-3.70 to 1.81-1.83 / 2.76-2.80, and the p99 of an append with rows from 3.68-3.70 to 2.85-3.01.

The second change alone, with [witnesses](one-round-trip.md#witnesses) beside it, took the empty append's p50 from 2.23-2.25 to 1.81-1.82 there.

**Wrong guess:** the merged request was taken for the whole cause. Fixing it alone changed nothing, because the replies still waited for the slowest.

The p99 of an append cannot return to 2.3 this way. A third of the appends take two round trips, and so does the advance that 4% of those wait for. A writer would have to send its append
behind the advance in flight, with that advance's upper as the expected one. That is not built.

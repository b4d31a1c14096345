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

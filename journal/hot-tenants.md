# Hot tenants

## Problem

The largest tenant of `growth.toml` has 11% of the commits and reads, and 43% of the scanned bytes. A cell's share on 48 nodes is 7%.
The balancer did nothing about it on 12 nodes. It counted an empty append as much as a scan, missed the reads that followers serve, and split
a tenant only at a data thread that was 85% busy.

## The measure of load

| Option | Verdict |
|---|---|
| Each node's CPU time | Rejected. A node under pressure makes larger batches, so its data thread took 180 to 270 millicores at both 8,000 and 24,000 table writes a second. It also says nothing about which partition to move |
| Operations | What there was. In `quarter.toml`, constants and empty appends outweighed the writes and reads |
| Counts by kind, times fixed costs (chosen) | Deterministic, additive by collection, and the same in the simulator |

The costs are differences between runs of six nodes with one or two tenants, with TLS on loopback. For the writes, each node shared its core with a
spinning process, which fixes the batch intervals. Each is from one run on a busy machine, and may be off by half. Bytes cost more on a real network.

| Microseconds | Each replica | The leader, in addition | Source |
|---|---|---|---|
| A commit on one partition | 3 | 6 | 1 and 4 tables, 4,000 to 32,000 table writes a second |
| A table write of 400 bytes | 3.8 | 0.5 | The same |
| A part of a distributed commit | 14 | 25 | Two partitions, 1,000 and 2,700 commits a second |
| A read request; each collection in it | 35; 20, on one replica | | 1 and 3 tables, 4,000 reads a second, before short reads left the read threads |
| 400 bytes read | 1, on one replica | | 200 scans a second, and the earlier profile |
| An advance; 1,000 bytes sent to a read replica | 1 | 1 | Estimates |

## What relieves the largest tenant

Its busiest node in the burst, in millicores by those costs. The mean node has about 250.

| Option | Busiest node | |
|---|---|---|
| With tenants 2 and 3 in its cell, as placed | About 990 | |
| Alone in its cell | 505 | |
| Its tables split over two cells | 480 | Nine of ten transactions still touch each half, and most need votes |
| Three read replicas, and no reads on the leader (chosen) | 320 | 4% more work in all |

**Wrong guess: the tenant must be split.** Two thirds of its cost are reads. And two partitions that shared every transaction acknowledged only 2,500 to
2,700 commits a second of 5,000, with seconds of latency, where the same load on separate partitions was carried (two runs each; the limit was not found). The burst has 6,900.
So a collection moves alone only if few requests name it with others, which its replicas count. That replaces the threshold on busy time.

Read replicas are Raft learners that stay. Voters would have made every commit wait for a larger quorum.

## Measurements

The figure is the busiest node's CPU divided by the mean, over 10 to 12 s after a warm-up of 20 to 30 s. Nodes shared 7 to 10 cores of a machine with a load average of 55 to
205, so most of each node's CPU is the fixed cost of its rounds, which hides the skew. No run had a violation or a failed call.

| Nodes | Workload | Before | After |
|---|---|---|---|
| 12 | `quarter.toml` | 1.19 | 1.19, with one partition moved |
| 24 | 16,000 table writes and 4,000 reads a second, a tenant skew of 1.2, 96 clients | 1.67, 1.45 | 1.35, 1.26, with six read replicas |
| 48 | 20,000 and 5,000, 6,000 tenants, 84 clients | 1.38 | 1.17, with three read replicas |

"Before" is the build without this and other changes of the same release. "After" on 12 and 24 nodes is the first version. On 48 it is the final one, and the
busiest node fell from 259 to 220 millicores at the same mean. Its read replicas came after 20 s, probably because a quarter of the rate is near the least load of a hot partition.
On 24 the busiest node's own CPU hardly fell: from 397 and 352 to 381 and 363 millicores, while the mean rose from 240
to 286 and the visible p99 went from 87 and 90 ms to 73 and 84. The busiest read threads fell from 74 to 35 millicores.

The busiest nodes that remained were the authority's voters, at about 50 millicores more each, so their cells now count that. Nodes that wait for a CPU count as
loaded too, since machines of one size differed by up to a core of stolen time. Only the unit tests cover these two.

With 12 nodes and three read replicas, the busiest node was killed, and others were paused, killed and cut off: no failed call or violation, and a slowest commit of 430 ms.

| Tolerance above the mean | Changes in 10 steady minutes, 3 to 24 nodes | Growth's imbalance in the unit test | Partitions that its burst moves |
|---|---|---|---|
| 20% (kept) | Within the test's limit | 1.43 | 2 |
| 10% | 0 | 1.44 | More than 2 |

## The first run on 48 small machines collapsed

| Cause | Change |
|---|---|
| While tables were small, read replicas did not gain 15% against 1.25 times the mean. They came after 21 s | The gain is measured against the mean, and three spare the leader instead of six |
| Six snapshots at once slowed the leader, which stepped down as a slow node. Each successor started all six again, for 100 s | One at a time, and a large partition must have been hot for twice as long |
| The tenant was in the one cell of four nodes, whose mean hid that three were overloaded | A large partition counts in full |
| Cold partitions went on moving during the collapse | No balancing while most data threads are 90% busy |

In the second run, three read replicas were copied in 8 s, each in about 1 s, and 5 nodes stepped down as slow instead of 60. **The target is still missed.** On one client
machine, the slowest commit of each 2 s was 0.7 to 14 s until 42 s after the load began, then 0.7 to 1.9 s, and up to 16 s in the burst, in which calls failed. The store no longer
stopped. The cause of the early backlog was not found; it overlaps with the balancer's copies, which may add to it.

## Not done

- Gateway load is not balanced. On 12 nodes it varied from 240 to 660 commits and from 480 to 1,250 frames a second, or about 25 millicores. Weights in the clients'
  rendezvous hashing would move it.
- The leader sends every write to each read replica, so on a machine that is limited by bytes they gain little. A follower could relay them.
- One tenant's wide transactions stay limited to one leader.

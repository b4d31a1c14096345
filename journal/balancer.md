# The balancer

[hot-tenants.md](hot-tenants.md) has since replaced the measure of load and the rules for splits.

## Problem

Nodes come and go and tenants grow, and no person may have to place anything. A balancer that acts on
noise is worse than none, because each move of a leader stalls a partition briefly and each move of a
replica copies it.

## Where it runs

A separate elected role would need its own lease, its own copy of the catalog, and a check of its epoch
on every change. The catalog's leader has all three already: its plan is a log entry, so its term is the
fence. The plan also names the topology version that it was made from, so an operator's concurrent
change wins. The catalog holds only targets. Each group's leader finds the safe steps toward its target,
so a new catalog leader has no half-finished operation to resume.

## Cost model

| Option | Result |
|---|---|
| One cost per node, with a leader weighing twice a follower | Rejected on paper: it accepts a node with 2 leaders and 12 followers beside one with 6 and 4, though only leaders serve reads |
| Separate leader and replica costs (chosen) | A move changes only one of them and lowers its sum of squares, so the moves end |

**Wrong guess: load plus a constant is enough.** With a constant of 1,000, a store grew from 3 to 12 real
nodes under 4,500 operations a second. The 36 new partitions were empty but weighed almost as much as the
12 full ones, so the cluster looked balanced, and all the load stayed on the first three nodes. A large
idle data set would never have spread at all. The constant is now 500, and collections and stored bytes
count. Under the operator's full load, nine of the twelve nodes then led traffic after 35 s.

## Noise

`balancer/tests.rs` runs the production balancer against reports with ±20% noise, for 300 skewed tenants
on busy nodes. The table has the changes in the first 5 minutes, and in the next 10.

| Margin that a move must gain | 3 nodes | 5 | 12 | 24 |
|---|---|---|---|---|
| A quarter of the moved partition's weight | 0, 2 | 2, 0 | 85, 0 | 192, 1 |
| That, or a tenth of the mean cost if it is more (chosen) | 0, 1 | 2, 0 | 86, 0 | 182, 1 |

The gain is small. The reasoning is that noise in a node's cost comes from all its partitions, so a
margin tied to one small partition is no margin. Each moved collection counts as one change.
The busiest node ended within 8 to 14% of the mean.

**Wrong guess: a 2 s average is smooth enough.** On a real machine that was starved of CPU, a node that
stalled reported less load, was given more leaders, and then looked overloaded. The test
`ignore_brief_stalls_of_single_nodes` repeats this with 30 stalls of 2 s:

| Average for moving leaders and replicas | Moves |
|---|---|
| 2 s | 60 |
| 10 s (chosen) | 0 |

Splitting a tenant still uses the 2 s average, because it must be quick. The 10 s average is wrong for a
while after collections move, so leaders and replicas rest for 10 s then.

## Hot tenants

Splitting turns one-partition transactions into distributed ones, so imbalance alone is not a reason: on
48 idle nodes the largest tenant always exceeds a node's mean. An absolute threshold would be wrong on
other hardware. The trigger is imbalance together with a busy data thread.

The busiest collections move first, and one destination fills before the next is used, so few
collections move and transactions span few partitions. The source sheds down to 60% of a node's mean and
no destination passes that, well below the trigger of 90%, so a collection does not bounce.

## On real processes

`experiments/scaling/run.py` drives `jovial bench --store` on one shared 32-vCPU machine.

Other work kept its load average at 50 to 90, so the latencies are upper bounds. Every history was
checked, with no violation.

**Resize:** `run.py resize`, with the operator's 8,000 table writes a second and 8 sessions, 8
controllers and 20 workers. The store grew from 3 to 12 nodes, lost one to SIGKILL, and shrank to 5.

| Failed operations | Longest stall | Commit-to-visible p99 | Rebuilding the dead node | Removing 7 nodes |
|---|---|---|---|---|
| 0 | 256 ms | 27 ms | Within 10 s of the delay | 6 s |
| 0 | 616 ms | 41 ms | Within 10 s of the delay | 5 s |

The second row is a later commit, with the timeline paced at 200 µs per node.

The first attempt hung for good when the dead node was rebuilt. `perf` showed one data thread spinning in
`DataPlane::poll`, which retried a proposal that a leadership transfer had refused. The simulator had
found the same bug minutes earlier.

**Hot tenant:** `run.py hot-tenant --nodes 6`. One tenant suddenly adds as much as all the others write.

| Table writes per second | Moves end after | Other tenants' worst 5 s p99 | Longest stall | Failed |
|---|---|---|---|---|
| 40,000 + 40,000 | 11 s, and one more 35 s later | 108 ms | 1,174 ms | 0 |
| 40,000 + 40,000 | 9 s | 51 ms | 356 ms | 0 |
| 100,000 + 100,000 | 12 s, and more 20 s later | 2,945 ms | | 41,026 |

At 80,000 the tenant ended on 7 or 8 partitions. In the first run, the busiest node ended 13% above the mean load. The worst
seconds were those of the first moves, which copy the busiest tables through the destinations' logs while
the source is at its busiest. The last row is a miss: the store acknowledged about 150,000 a second after
the split, and the shared machine had no CPU to spare for more. At 40,000 one partition was over half
busy but still kept up, so no run shows a partition beyond its capacity on a machine that could carry the
whole load.

## With cells, and on small machines

A partition now changes [cell](placement.md) as a whole, one replica at a time. The cells' costs use the same margins
as the nodes'.

**Resize, with all 270 clients** of the operator's load, on 14 cores of a shared machine, at `8cafd08`: no failed call,
a longest stall of 638 ms, a commit-to-visible p99 of 113 ms, and 1.9 million operations with no violation (one run).

**Wrong guess: a split always relieves a node.** A transaction on 4 tables of a tenant in 4 partitions still touches each
with a chance of 68%, and now needs a vote and a decision there. A split relieves reads, appends and bytes, and adds
transactions. A data thread is also "busy" for half the time at almost any load, so tenants of 3,000 writes a second were
split. The least load for a split went from 4,000 to 16,000, which left a node to saturate on scans, and then to 10,000.
On one large machine `skewed-bursts` is still split although one partition carries it: 32,000 table writes a second against
44,000 with a threshold of 85% busy (one run each). Load should count bytes read, and busy time should be CPU time.

**Hot tenant** on six 2-core machines with relays: `hot-tenant.toml` with 50,000 plus 50,000 table writes a second. The
tenant's partition acknowledged at most 37,000 before its first split in an earlier run. That limit was admission
control, which protects the other tenants; the partition's limit without it was not measured.

| Commit | Moves, after the burst began | All 100,000 acknowledged after | Other tenants' worst 5 s p99 | Refused calls |
|---|---|---|---|---|
| `8cafd08` | 3 to 19 s | 16 s | 85 ms | 55,094 |
| `e4c67c9` | 1 to 15 s, and once at 35 s | 6 s | 79 | 23,375 |
| `e4c67c9` | 3 to 16 s, and once at 35 s | 12 s | 135 | 19,565 |
| `e4c67c9` | 1 to 15 s, and once at 35 s | 8 s | 97 | 17,490 |

## When a split does harm

One run each on one machine, where a partition can carry the whole load.

| Workload | Split | Table writes a second in the burst | Other tenants' p99 |
|---|---|---|---|
| `skewed-bursts`, 5 nodes, 48,000 offered for 5 s | After 1 s | 25,000 to 38,000 | 133 ms |
| | Never | 41,000 to 49,000 | 147 ms, with a noisier host |
| `hot-tenant`, 3 nodes, for 22 s | Before it | 79,000 to 116,000 | 14 to 23 ms in each second |
| | After it | 37,000 to 90,000 | 40 to 58 ms |

After the first split, 11,000 transactions a second had several participants instead of 1,000, and turns aborted 3,000 of them.
So a partition must now be hot for 10 s, which is about what a split takes. That alone would have hidden the second result, since
that workload's burst lasts 10 s. A store whose nodes all replicate the partition therefore never splits it. The price is that a
tenant's reads then stay on one of three nodes, and that a lasting load on a larger store spreads 10 s later.

Six 2-core machines then showed the same harm. The other tenants write 50,000 a second:

| The hot tenant adds | Busy threshold | Acknowledged a second | Failed calls | Other tenants' p99 |
|---|---|---|---|---|
| 50,000, two runs of 45 s | 50% | 100,000 until the split at 11 s, and then 74,000 to 96,000 for 16 s | 8,826 and 21,575 | 176 and 114 ms |
| 50,000, 31 s | 85% | 89,000 to 104,000 | 0 | 99 ms |
| 150,000, no retries | 85% | 104,000 to 133,000 | 637,007 | 185 ms |
| | 50% | 74,000 to 117,000 | 698,721 | 105 ms |
| | 50%, and a participant costs 1 in admission instead of 4 | 72,000 to 133,000 | 668,416 | 178 ms |

No split of a tenant with transactions on several tables has gained anything since an unsplit partition carries 50,000, so the
threshold is 85%, and the absolute one is gone. Sampled every 5 s, no data thread then passed 82%, because admission limits the tenant
first. So automatic splits are now rare, also where they would help. The next step is for leaders to report how many tables a
transaction writes, and to split narrow and read-heavy tenants early.

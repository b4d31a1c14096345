# Performance of release 0.3.0

Every run of `jovial bench` has replication, fsync and the history checker on, and none had a violation.
Latencies are in milliseconds from the scheduled send. "Visible" is commit-to-visible at the worst
controller. The [benchmark manual](../docs/benchmark.md) defines each figure.

Unless a section says otherwise, one otherwise idle virtual machine (32 AMD EPYC vCPUs, one virtual
disk) ran the store and all 270 clients on loopback, with mutual TLS, at commit `20a76c3`. Release 0.3.0 is
`78452fb`, which differs only in when a tenant is split. A figure without a range is from one run. Short runs flatter a growing store.

## The operator's load

`jovial bench workloads/brief.toml --set topology.tls=true`: 5 nodes, 10 s of warm-up and 60 s measured.

| Figure | `20a76c3` | `78452fb`, while the host withheld 51 vCPU-seconds |
|---|---|---|
| Table writes per second | 7,989 of 7,990 scheduled | The same |
| Visible p50 / p99 / max | 2.7 / 4.9 / 37 | 3.0 / 10.8 / 60 |
| Commit p50 / p99 | 1.8 / 3.5 | 2.1 / 8.7 |
| Latest range read, historical read and append p99 | 2.5, 1.7 and 7.5 | 6.4, 3.4 and 9.9 |
| Taking 15,000 holds, slowest of 40 controllers | 174 | 233 |
| Compaction lag p99 | 1.0 s | 1.0 s |
| Frontier messages and heartbeats per second | 56,053 and 135 | 54,921 and 135 |
| Store CPU; largest node | 5.8 cores; 666 MiB | 6.2 cores; 637 MiB |
| Set-up | 2.7 s | 3.0 s |
| Failed calls; false expiries; checked operations | 0; 0; 1,731,045 | 0; 0; 1,726,921 |

Both were the first run on a new machine, and miss the target of 100 for taking holds. The next three runs took 56, 27 and 22.

A hold takes 18 bytes on the average replica, and 24 on the leader (`experiments/protocol-variants`).

## Against etcd

Three nodes each, at 8,000 table writes a second. Ours is `workloads/speed/quiet.toml`, which also carries
600,000 holds, 6,000 appends and 2,000 reads a second. etcd 3.4.23 (`GOMAXPROCS=8 GOGC=400
ETCD_BACKEND_BATCH_LIMIT=1000`, plaintext) carries only the transactions and 40 watchers of a key that is
put every 5 ms. Its load generator is not in this repository.

| | Commit p50 | Commit p99 | Visible p50 | Visible p99 | Server cores |
|---|---|---|---|---|---|
| Jovial at `78452fb`, three runs of 6 s | 1.7 | 3.3, 3.4, 3.4 | 2.6-2.7 | 4.6, 4.8, 4.8 | 3.8-3.9 |
| etcd, alternated with those | 2.5-2.6 | 8.9, 8.1, 8.2 | 5.5 | 12.4, 11.6, 12.0 | 3.7-3.9 |
| Jovial, 60 s | 1.8 | 3.7 | 2.9 | 5.2 | 4.2 |
| etcd, 60 s | 2.9 | 18.7 | 5.9 | 22.0 | 4.4 |
| Jovial with `--batch-interval 3ms`, 6 s | 4.0 | 7.4 | 4.8 | 8.4 | 2.9 |

The p99s are 0.37 to 0.42 of etcd's in the three pairs, and 0.2 over 60 s. The CPU is about the same
as etcd's, so the target of half is missed. Most of it goes to sends and wake-ups, which only longer rounds would save.

The peak is the highest rate held for 60 s with a visible p99 under 100 ms. Ours sets
`transactions.table_writes_per_sec`, `timeout_secs=10` and `warmup_secs=5`.

| Table writes per second | Duration | Visible p99 | Note |
|---|---|---|---|
| Jovial, 180,000 (`78452fb`) | 60 s | 46, 44 and 82 | 8.5 to 9.5 cores. The host withheld 75 to 244 vCPU-seconds |
| Jovial, 240,000 | 60 s | 433, failed and 45 | Each slowed down after 35 to 41 s. The second acknowledged 211,000 a second, and 234,825 calls failed |
| Jovial, 280,000 | 60 s | Failed | 250,000 acknowledged |
| etcd, 16,000 | 60 s | 99.8 | 6.3 cores |
| etcd, 24,000 | 60 s | 336 | 8.3 cores |
| etcd, 32,000 | 6 s | 89 | 8.1 cores |

So the peak is 11 times etcd's over 60 s, and 5.6 times what etcd holds for 6 s. At 240,000, the three nodes write about
800 MB/s to their one virtual disk. In a traced run it fell to 580 MB/s after some 50 GB, and syncs then took 19 ms.
Under such a load merges lag, so a longer run would write more per row.

## Against the baseline

`workloads/brief.toml` on 3 nodes, plaintext, three alternated runs of 9 s.

| Commit | Commit p99 | Visible p50 | Visible p99 | Store cores | Largest node |
|---|---|---|---|---|---|
| `baseline` (`281e010`) | 4.7, 4.5, 5.2 | 4.1-4.5 | 8.8, 8.4, 8.8 | 4.2-4.3 | 209 MiB |
| `20a76c3` | 3.1, 3.5, 3.7 | 2.6-2.7 | 4.7, 4.9, 4.9 | 3.6-3.9 | 459 MiB |

Each commit ran its own benchmark. The baseline's controllers downgrade on the thread that receives frames,
which adds to its visible p99.

## Neighbours and overload

`jovial bench workloads/speed/NAME.toml` on 3 nodes, most of them shortened, to 4 to 21 s. The quiet bystander p99 is
4.6 to 5.7, so the target is 25.

| Workload | Result | Target |
|---|---|---|
| `no-writes` | 2,400 frontier messages a second, against 37,000 under load | Met |
| `workers-kill`, `frozen-subscriber`, `large-scan` | Bystander p99 5.6, 5.2 and 5.4 | Met |
| `hot-tenant` | Bystander p99 9.8, 11.6 and 11.1 | Met |
| `reconnect-storm` | Bystander p99 23, 22 and 28 | Missed in one of three runs |
| `large-table`, from 3 s after loading 10 million rows | Range read p99 4.4, 8.6 and 3.2 while merges run, against 2.5 under the operator's load | Under 10, but slower |
| `overload`: 480,000 offered for 10 s | 302,000 to 389,000 acknowledged in each second; refusal p99 3.4; 974 MiB; no false expiry | Met |
| `node-failure` at 170,000, two runs | A kill stalls commits for 219 and 292, a freeze for 662 and 452, and the returns for at most 134. The p99 is 14 to 21 before, and again 2 s after the fault. It is 21 to 30 for the 6 s in which the node catches up | Met, but for the catch-up |

With 900 tables that each have an hour's writes under a hold, range read p99 was 8.6, against 8.0 without the hold.
The writes took 38 s, and the reads followed at once, on another machine and with 14 clients.

## Other workloads

`jovial bench workloads/wide/NAME.toml` on 5 nodes, for 6 s, and 30 s for the last. No call failed.

| Workload | Table writes per second | Commit p99 | Visible p99 | Store cores |
|---|---|---|---|---|
| `cross-tenant`: 10 to 60 tables a transaction | 41,059 | 7.3 | 10.4 | 7.8 |
| `large-rows`: 8 to 64 KiB | 571 | 6.7 | 7.5 | 3.0 |
| `conditional`: 80% read first | 8,066 | 4.9 | 6.6 | 5.9 |
| `fast-sources`: 60,000 appends a second | 8,101 | 27.0 | 28.9 | 7.3 |
| `long-holds`: nothing is compacted | 7,835 | 3.4 | 5.1 | 6.2 |
| `many-collections`: 150,000 | 7,935 | 4.0 | 5.3 | 6.1 |
| `skewed-bursts`: bursts of 48,000 a second, 62% to one tenant | 21,385 | 22, 23, 16, 33 | 28, 26, 20, 41 | 9.0-9.6 |

`skewed-bursts` needs most of the machine. On a noisy host its p99 has been hundreds of milliseconds, and at times seconds.

## Faults

`jovial bench workloads/faults/NAME.toml` on 5 nodes, at `78452fb`, on another machine of the same kind. No call of a healthy
process failed, and no healthy lease expired. Two figures are for a workload's two faults.

| Workload | Longest stall | Stall at the return | Recovery |
|---|---|---|---|
| `store-kill` | 149, 89 | 30, 37 | |
| `store-pause` | 399, 360 | 33, 24 | |
| `store-partition` | 378, 339 | 41, 33 | |
| `store-one-way` | 609, 387 | 37, 75 | |
| `store-disks` | 166, 93 | 32, 34 | |
| `store-restart` | 3,732, of which 2 s down | 1,693 | Current in 1.4 s |
| `authority-churn` | 154 | 69 | Holds released in 21.0 s |
| `controller-pause`, `controllers-kill` | 32; 37 | 141; 236 | Holds released in 19.7 and 21.1 s |
| `clients-cut-5s`, `clients-cut-40s` | | | Current in 1.1 and 1.7 s |
| `relays` | 519 and 984 for a relay; 92 and 362 for a node | 70 | |
| `random`, 200 s | 383 | 46 | Holds released in 20.9 s |

Two more runs of `random` (`20a76c3`) shared 14 cores with 100 busy threads. No call failed, but the longest stalls were 0.9 and
10 s. With only 2 or 3 cores for the store and all clients together, commits nearly stop and healthy leases end.

## Small machines

Store nodes on 2-core virtual machines and clients on 8-core ones, each with a [relay](../docs/relay.md), run with
`--store` and `--part`. The round trip is 2 to 3 ms, the network's tunnels use the same cores, and speeds vary
between machines by up to a factor of 2. `uniform.toml` and etcd ran at `e4c67c9`, and `growth.toml` at `06f9302`.

| Run | Result |
|---|---|
| `brief.toml` on 3 nodes, three runs of 60 s with `experiments/small-machines` | Visible p99 52, 44 and 44, against a target of 25. The store takes 1.8 cores and the relays 1.8. Without relays, for 20 s: 69. A bare round trip has a p99 of 8 to 19 under this load |
| The same at 40,000 a second | All acknowledged; visible p99 80, 82 and 81 |
| etcd at 8,000 a second, in another sitting | Visible p99 545, 544 and 308 |
| `experiments/scaling/uniform.toml` on 6, 12, 24 and 48 nodes, steps of 8 s | 102,000, 108,000, 168,000 and 240,000 a second at a p99 near 100, which is 0.5, 0.4 and 0.3 of linear, against a target of 0.8. 48 nodes acknowledge 528,000 at a p99 of 263 |
| `experiments/scaling/hot-tenant.toml` on 6 nodes: one tenant adds 50,000 a second to 50,000 | At `78452fb`, no call failed; bystander p99 99, and 4,300 over all. When it adds 150,000, the store acknowledges about 110,000, whether or not the balancer is made to split the tenant |
| `growth.toml` on 48 nodes for 90 s, two of them killed | 78,500 of 80,000 a second, and 187,000 of 250,000 in the burst; 242,000 calls failed; no false expiry |
| The same with `--admission-limit 65536`, no burst and one node killed, for 40 s | All acknowledged; visible p50 112, p99 332, against a target of 100; longest commit 5.0 s. The median machine is 71% busy. The store takes 30 cores and at most 896 MiB a node, and the relays 14 cores |

`experiments/scaling/run.py resize` grows a store from 3 to 12 nodes, loses one and shrinks it to 5, under 270
clients. No call failed, and the longest stall was 638 (14 shared cores, `8cafd08`).

## Views and interfaces

`jovial-services-bench` on 3 nodes, plaintext, at `e773729`, three runs on a noisy host.

| `api --large-mib 64 --row-bytes 64` | Library | gRPC | HTTP | Python | Command |
|---|---|---|---|---|---|
| Commit p50 | 0.9-1.2 | 1.3-1.5 | 1.2-1.3 | 1.7-2.3 | 11-14 |
| Read p50 | 0.3-0.4 | 0.6-0.7 | 0.7 | 0.8-1.1 | 7-9 |
| Commit to listener | 0.9-1.2 | 1.4-1.7 | 1.1-1.3 | 1.9-2.8 | |
| Read of a view after a commit | 1.6-2.4 | 2.4-2.9 | 1.9-2.2 | 2.1-2.9 | 10-11 |
| Create 15,000 tables | 64-88 | 71-83 | 54-79 | 65-113 | 69-98 |
| Write, MiB/s | 96-109 | 67-86 | 79-93 | 52-68 | 40-59 |
| Read, MiB/s | 164-204 | 134-183 | 149-181 | 112-150 | 98-120 |
| Snapshot of a listen, MiB/s | 170-182 | 128-188 | 132-182 | 47-61 | 135-205 |

| Run | Result |
|---|---|
| `views`: 1,000 views, 8,000 table writes a second, a worker replaced every 2 s | Commit-to-view p50 36, p99 82, p99.9 1,800 (one run, `20a76c3`) |
| `restarts`, with 1 million rows | A new view is readable in 1.0-1.3 s. Work resumes 0.6-0.8 s after a worker's SIGTERM, and 3.1-3.7 s after its SIGKILL. A session restarts in 15 ms, and the store in 0.6 s |
| `transfers`: 30 sessions on 5 accounts (shared cores, `f452679`) | 368 a second; p99 172 |
| `jovial commit` of 2,000 lines | 1.8-2.1 s, or 70-80 ms with `--concurrency 64` |

## Storage

With `large-table`, fewer clients and `--memory-limit 160MiB`, each node has ten times its limit in rows (shared
cores, `f452679`). Commit p99 is 5.6-11.1 and read p99 4.2-8.0, against 8.7 and 6.3 with a small table. Peak memory
is 178 to 265 MiB in five runs, which is over the limit. Killing all nodes for 1 s stalls commits for 1.8 s.

`experiments/storage-engines/compare.sh` offers 600,000 rows a second. At 0.1.0 the storage engine took them all,
with a write amplification of 1.7 and a longest stall of 21 ms. `fjall` 3 took 239,000, with 5.5 and 471 ms.

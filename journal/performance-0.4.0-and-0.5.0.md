# Performance of releases 0.4.0 and 0.5.0

The first section is for release 0.5.0, and the others for 0.4.0. Every run of `jovial bench` has replication, fsync and the history checker on. None had a
violation or a false expiry, and no call failed except in `hot-tenant` and `storm`. Latencies are in milliseconds from the scheduled send.
"Visible" is commit-to-visible at the worst controller. The [benchmark manual](../docs/benchmark.md) defines each figure.

Unless a section says otherwise, one otherwise idle virtual machine (32 AMD EPYC vCPUs, one virtual disk) ran the store and all
270 clients, at commit `d8894b6` with default options, for 60 s after 10 s of warm-up. A single figure is from one run.
Runs of release 0.3.0 (`27e7166`) alternated with these, each with its own benchmark. It has no listeners, so these comparisons
set `listens.tables=0`.

## Release 0.5.0

```sh
experiments/round-trips/measure.py target/release/jovial loopback zones-3 --set warmup_secs=5 --set duration_secs=20
experiments/round-trips/measure.py target/release/jovial zones-3-frozen --set warmup_secs=3 --set duration_secs=42
```

Three runs at `ba92d64` alternated with three of 0.4.0 (`79dbf94`). `zones-3-frozen` ran at `dc5d6f4`, where the host withheld
78 vCPU-seconds from the first run of 0.5.0, and 29 from the second of 0.4.0.

| Scenario | Figure | 0.4.0 | 0.5.0 |
|---|---|---|---|
| `loopback` | Commit p50 | 1.85, 1.90, 1.68 | 2.92, 3.07, 2.82 |
| | Visible p50 | 2.46, 2.77, 2.64 | 3.55, 3.55, 3.40 |
| | Visible p99 | 6.2, 5.7, 5.0 | 7.3, 8.4, 6.8 |
| | Store cores | 4.71, 4.55, 4.16 | 4.55, 4.67, 4.48 |
| `zones-3` | Commit p50 | 22.8, 22.8, 22.3 | 24.2, 23.5, 23.6 |
| | Visible p50 | 32.7, 32.7, 32.4 | 33.5, 33.1, 33.3 |
| | Visible p99 | 45, 45, 44 | 46, 45, 45 |
| `zones-3-frozen` | Longest stall | 377, 372, 376 | 504, 377, 378 |
| | Stall at the return | 106, 82, 91 | 110, 120, 128 |

## With a network delay

```sh
experiments/round-trips/measure.py target/release/jovial zones-3 zones-5 flat-3 flat-5 zones-3-read-write zones-3-frozen
```

Each scenario is `workloads/brief.toml` in plaintext, on 3 or 5 nodes, with a [round trip](../docs/benchmark.md#network-delay) of 20 ms.
In `zones` only the links between three zones are delayed, and in `flat` every link is. Only `zones-3-read-write` has the
default 2% of read-then-write transactions. The p99 of `delay_error_ms` was at most 0.9.

This table is in round trips, with the target in brackets. Every target is met.

| Scenario | Commit p50 | Visible p50 | Visible p99 | Append with rows, p50 |
|---|---|---|---|---|
| `zones-3` | 1.12 (1.25) | 1.62 (1.75) | 2.19 (2.5) | 1.11 (1.3) |
| `zones-5` | 1.14 (1.25) | 1.66 (1.75) | 2.37 (2.5) | 1.14 (1.3) |
| `flat-3` | 2.11 (2.25) | 2.17 (2.35) | 2.80 (3) | 2.11 (2.3) |
| `flat-5` | 2.65 (2.75) | 3.15 (3.25) | 3.79 (4) | 2.64 (2.8) |
| `zones-3-read-write` | 1.12 | 1.63 | 2.25 (4) | 1.12 |

The other figures of those runs, in milliseconds:

| Scenario | Commit p99 | Latest read p50 / p99 | Commit to a listener's rows, p50 / p99 | Store cores |
|---|---|---|---|---|
| `zones-3` | 43 | 40 / 45 | 42 / 70 | 4.5 |
| `zones-5` | 44 | 40 / 53 | 42 / 69 | 6.8 |
| `flat-3` | 49 | 50 / 63 | 58 / 88 | 4.2 |
| `flat-5` | 64 | 52 / 84 | 73 / 108 | 6.4 |
| `zones-3-read-write` | 44 | 40 / 46 | 42 / 74 | 4.6 |

`zones-3-frozen` freezes the busiest node for 20 s. Other zones' commits on partitions that it did not lead go from a p50 of 28 to
41, and their p99 stays at 45, which meets the target of at most one more round trip. The longest commit takes 396 during the
freeze. When the node resumes it takes 357 (`de7fca3`, a run of 25 s on a busy machine).

### One committer on an idle store

`experiments/round-trips/idle.py target/release/jovial --count 120 [--zones] [--nodes 5]` commits through `jovial commit` to six
tenants in turn, and watches with `jovial frontiers --interval 1ms`. These are commit / visible medians in round trips of 20 ms,
on an 8-core machine at `6852f5b`. The targets are the medians above, and 0.75 more on two partitions.

| Scenario | One partition | Two partitions |
|---|---|---|
| `zones-3` | 1.20 / 1.68 | 1.71 / 1.84 |
| `zones-5` | **2.16 / 2.16** | 1.78 / 2.33 |
| `flat-3` | **2.27** / 2.30 | 2.27 / 2.79 |
| `flat-5` | **2.76** / 3.24 | 2.80 / 3.87 |

Bold figures miss their target. In zones, a table whose leader is in the committer's own zone takes 2.2 / 2.2, and any other
1.2 / 1.7. That was two of the six tables on 3 nodes, and three on 5.

## Separate machines

Three store machines and three client machines, each with 8 cores, run `brief.toml` with TLS and `read_write_fraction=0` through
`experiments/small-machines/measure.py`. The network's tunnels use the same cores and add 2 to 4 ms to every round trip, and speeds
vary between machines by up to a factor of 2.

With one store and one client machine in each of three zones 22 ms apart, three runs at `77ce361` alternated with etcd 3.4.23. etcd
carries only the transactions, a third from each zone through that zone's member, and 39 watchers of one key that every transaction
puts (`GOMAXPROCS=8 GOGC=400 ETCD_BACKEND_BATCH_LIMIT=1000`, plaintext). Its load generator is not in this repository.

| | Commit p50 | Visible p50 | Visible p99 | Append with rows, p50 |
|---|---|---|---|---|
| Target | 30 | 40 | 60, and half of etcd's | |
| 0.4.0 | 28.4, 32.7, 32.3 | 38.7, 40.9, 41.5 | 56.8, 61.5, 60.4 | 28.3, 32.6, 32.3 |
| 0.3.0, one run | 84.7 | 95.3 | 155.5 | 188 for any append |
| etcd, worst zone | | 56, 57, 61 | 311, 321, 203 | |
| etcd, best zone | | 31, 32, 29 | 199, 134, 72 | |

The p99 is 0.18 to 0.30 of etcd's in its worst zone. **The other targets are met in one run of three,** and missed by up to 9% in the
others. Three runs on the same machines while their hosts were busier
(`a057294`) had commit p50s of 35 to 38 and visible p99s of 65 to 71. etcd's worst zone then had 242 to 490.

With no added delay, three runs of 24 s at `6852f5b` had a visible p50 of 13.0, 9.6 and 11.9, and a p99 of 25.0, 18.1 and 22.6.
A program with the same messages and syncs, but no state machines, storage or TLS, alternated with them and had p99s of 16, 17
and 16. **The target of no worse is missed.**

## Loopback

`experiments/round-trips/measure.py target/release/jovial loopback --set listens.tables=0`: `brief.toml` on 3 nodes in plaintext,
three runs each. Both releases acknowledge 7,989 or 7,990 table writes a second.

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Commit p50 | 1.66, 1.57, 1.51 | 1.63, 1.65, 1.73 |
| Commit p99 | 3.5, 3.3, 3.1 | 3.3, 3.3, 4.0 |
| Visible p50 | 2.42, 2.36, 2.24 | 2.47, 2.37, 2.44 |
| Visible p99 | 4.8, 4.5, 4.4 | 4.6, 4.4, 4.9 |
| Latest read p99 | 2.4, 2.3, 2.1 | 2.4, 2.5, 2.9 |
| Append with rows, p99 | Not reported | 3.1, 3.2, 3.8 |
| Any append, p99 | 6.5, 6.4, 6.3 | 67, 69, 69 |
| Store cores | 3.93, 3.64, 3.58 | 4.24, 4.28, 4.36 |
| Largest node, MiB | 671, 692, 732 | 768, 704, 702 |

The target is no slower than 0.3.0, on at most 15% more CPU. **It is missed.** At the median of the runs, the store takes 18% more CPU
and the p50s are 3 to 5% higher. The p99s of commit and visible differ by less than the runs vary. Nine in ten appends are empty,
and a busy node defers those for up to 50 ms.

## Faults

`jovial bench workloads/faults/NAME.toml --set topology.tls=true` on 5 nodes. The two figures are for a workload's two faults.

| Workload | Release | Longest stall | Stall at the return |
|---|---|---|---|
| `store-kill` | 0.3.0 | 92, 191 | 25, 32 |
| `store-kill` | 0.4.0 | 55, 64 | 67, 25 |
| `store-pause` | 0.3.0 | 370, 356 | 55, 17 |
| `store-pause` | 0.4.0 | 145, 125 | 21, 59 |

With `network.round_trip_ms=20`, three zones and about a quarter of the load, on one 8-core machine at `1273eaa`, every workload in
`workloads/faults/` but `relays` passes. A single fault of a node stalls commits for 290 to 700, and its return for up to 890.
Calls fail only in `storm`, whose faults overlap.

The host was noisy during `store-pause` and the first 20 s run under high load: it withheld 132 vCPU-seconds from those two runs
of 0.3.0, and 95 from those of 0.4.0.

## A hot tenant

In `workloads/speed/hot-tenant.toml` (release 0.4.0, 30 s, with TLS), one tenant offers 600,000 table writes a second for 10 s, and the excess is
refused as `overloaded`. The bystander p99 is 18, which meets the target of 25. With 0.3.0 it is 9.6.

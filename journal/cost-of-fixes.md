# What the fixes of 0.7.0 cost the main job

Most files in `bugs/` count a fix's messages, bytes or waits. This one has the measured cost of the fixes together. Each pair of commits ran alternately,
three times each, on one 32-core machine that ran nothing else. No run had a failed call or a violation.

## The whole release

0.7.0 has the fixes and the work on speed, so this is their sum. [performance.md](../docs/performance.md#commit-latency) has the commands, and each run of the first two workloads.

| Workload | Figure | 0.6.0, `d248e607` | 0.7.0, `61b69f2d` |
|---|---|---|---|
| `brief.toml`, medians | Cores of the store | 6.35 | 6.34 |
| | Visible p50 / p99, ms | 2.99 / 9.41 | 2.91 / 9.27 |
| | Append p50 / p99, ms | 17.0 / 44.4 | 2.85 / 8.23 |
| | Largest node, MiB | 766 | 997 |
| The same in three zones, medians | Cores of the store | 4.83 | 4.81 |
| | Visible p50 / p99, ms | 32.7 / 43.1 | 32.4 / 42.5 |
| | Largest node, MiB | 784 | 1,173 |
| `node-failure.toml`, each run | Cores of the store | 3.78, 3.76, 3.83 | 3.86, 3.87, 3.92 |
| | Commit p99, ms | 4.54, 4.13, 5.03 | 5.03, 5.24, 5.48 |
| | Visible p99, ms | 5.62, 5.46, 6.12 | 6.03, 5.97, 6.37 |
| | Longest commit after the kill, ms | 33, 28, 28 | 33, 34, 43 |
| | Largest node, MiB | 1,496, 1,471, 1,437 | 1,519, 1,511, 1,631 |

Without faults, the latency of commits and the CPU time differ by less than the runs do, and appends are faster. The largest node takes 30% to 50% more memory. That was not traced; the default limit is higher.
With faults on three nodes, 0.7.0 was slightly worse in each pair: by 2% of CPU time, 0.5 to 1.1 ms of commit p99, and up to 15 ms after the kill. That was not traced either.
The release itself was not measured on few cores or near its peak.

## The fixes of erasure, usage, roles, shares and links

`0b0754fd` precedes them and follows the work on speed. `0e2c5c51` has them.

| Workload | Figure | `0b0754fd` | `0e2c5c51` |
|---|---|---|---|
| `brief.toml` | Cores of the store | 6.45, 6.33, 6.29 | 6.59, 6.43, 6.50 |
| | Visible p50, ms | 3.03, 2.91, 2.78 | 3.08, 2.87, 2.92 |
| | Visible p99, ms | 9.93, 7.20, 8.68 | 10.46, 7.95, 8.37 |
| 12 nodes on 4 cores, 45 s | Visible p50, ms | 62, 47, 50 | 48, 57, 60 |
| | Visible p99, ms | 305, 129, 136 | 138, 145, 169 |

The store takes 3% more CPU time. The latencies differ by less than the runs do. On 4 cores, which are nearly saturated, the medians are higher, so a small loss is possible there.

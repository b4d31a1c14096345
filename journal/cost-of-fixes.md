# What the fixes of 0.7.0 cost the main job

Most files in `bugs/` count a fix's messages, bytes or waits. This one has the measured cost of the fixes together. Each pair of commits ran alternately,
three times each, on one 32-core machine that ran nothing else. No run had a failed call or a violation.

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

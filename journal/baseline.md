# Baseline

Commit `281e010`, tagged `baseline`, is the first that ran the operator's whole load to the end. Later
versions are measured against it. No speed work preceded it.

    jovial bench workloads/brief.toml

One virtual machine with 32 vCPUs and one virtual disk ran the 5 store nodes and all 270 clients.
Compilers shared it at a lower priority (load average 66 to 71), so the latencies are an upper
bound. This is one run of 10 s of warm-up and 60 s measured.

| Figure | Required | Measured |
|---|---|---|
| Table writes per second | 8,000 offered (Poisson) | 7,990 acknowledged of 7,990 scheduled |
| Commit-to-visible p50 / p99 / max | p99 under 100 ms | 5.9 / 15.2 / 43.5 ms |
| Commit p50 / p99 | | 3.5 / 11.2 ms |
| Latest range read p50 / p99 | | 3.3 / 10.3 ms |
| Append p50 / p99 | | 4.7 / 12.6 ms |
| Holds; compaction lag p99 | 600,000 | 600,000; 1.0 s |
| Violations | 0 | 0 in 1,712,239 checked operations |
| False expirations, failed operations | 0 | 0, 0 |
| Set-up | under 30 s | 2.2 s |
| Heartbeats per second | under 500 | 135 |
| Largest store process | under 1 GiB | 281 MiB |
| Frontier messages per second | | 53,508 (3.1 MiB/s) |
| CPU | | store 6.5 cores, clients 7.3 cores |
| Disk, all nodes | | 1,536 MiB |

## What came before it

Two runs on earlier commits (`b435654` and `6dad401`) never finished their set-up: in the second, 176
of the 270 clients were still not ready after 125 s. Both kept no logs, because the benchmark deleted
its temporary directory on SIGTERM, and the first did not even say what it was waiting for. The
launcher now names the pending processes every 5 s. Seven set-ups in a row succeeded on `281e010`, so
the cause was not identified here. It was [reproduced later](bugs/benchmark-setup-never-finished.md).

The first report gave a compaction lag of 4,295 s. That was the benchmark's error: a new
collection's since is 0, and the lag was counted from 1970 until it overflowed. It now counts from the
collection's creation.

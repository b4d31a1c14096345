# Flow control with credits

[backlogs.md](backlogs.md) has since changed the order of a client's queue and the latencies that a leader compares.

## Problem

Three nodes on one core ran at 60% of their peak. Five times that load for 10 s cut goodput to 3% of the peak, and a minute later it had not
recovered. Ablations showed three causes: nothing bounded a process's calls in flight, leaders refused what had already crossed the link that carries
Raft, and nodes worked for callers that had gone. The client had a window for each tenant, partition and class, so thousands of them retried
independently. It inferred overload from refusals, slow successes, timeouts, silence and its own scheduler.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where requests wait | At the leader, as in CockroachDB's work queue | Not built. A waiting part holds back its other tables and starts recovery, and a follower's reply cannot report the leader's wait |
| | At the gateway, with credits from the leader | Chosen. A refusal there is definite, and costs no link |
| What a leader grants | A rate, as FoundationDB's ratekeeper does | Not built. A rate that follows the measured one stays low after each hiccup, while a window has slack and is self-clocking |
| | A cost in flight, equal for all gateways | Chosen. The leader keeps three numbers, and sends nothing while it keeps up |
| Who measures | Each gateway | Not built. With 48 nodes a pair has few samples, and the gateway of a bulk load sees no other tenant of its leader |
| What a client gets | A count of credits from its gateway | Not built. The gateway sees neither the sockets nor the client's CPU, would count long polls, and needs state for each client |
| | The service time of each response | Chosen. The rest of the latency is queueing wherever it was, so one signal replaced three detectors |

One window for all of a client's calls had been rejected before, because a failed partition would fill it. A send now starts only while its tenant and
its partitions together have fewer in flight than are free.

## What failed

| First version | Symptom | Change |
|---|---|---|
| The base latency was the lowest of the last 10 s | In a model without noise it rose with the queue, to 225 ms on a node of 2 ms | It rises only with samples at the least load |
| The window shrank by the ratio of allowed to measured delay | With a service time of 300 ms it fell below the bandwidth times the delay, and 212 of 18,000 calls were refused at 90% load | Little's law on the whole latency |
| Answers from before a reduction were ignored | That hid the slowest. In the simulated burst windows stayed at 30 to 60, the p99 was still 1.2 to 1.8 s after 20 s, and 21 to 48 commits were `indeterminate` | A reduction is relative to the window at the send. The p99 is normal after 7 s, and none is `indeterminate` |
| Only a flow's own queue refused calls | 3,000 small flows each stayed below the least length, so calls waited until their timeout | The wait is also estimated from the whole queue |
| Any silence of 200 ms excused twice the queue | The allowance grew with the overload: 13 s of backlog | Only the calls of the silence count, and the allowance decays |
| A read kept its credits while it waited for a source | Wide reads of stalled sources stalled other tenants for 500 ms on an idle store | At most 32 credits, for 100 ms, and half of the total |
| The base latency counted up to 100 ms plus two round trips | With syncs of 120 ms the grant stayed at its minimum: 425 of 2,978 table writes/s, against 2,524 in 0.5.0 | The cap also has three syncs of the leader's log |
| Wide listens had only the bulk limit | They used up the delay that it allows: other tenants' mean commit rose from 4 ms to 9-14, against 6-10 in 0.5.0 | The former rate is a ceiling again |

The last two changes have unit tests, and were not measured on a cluster.

## Measurements

All are with TLS on a 32-core machine whose load average was 50 to 220 from builds, so small differences mean nothing. Each is one run unless it lists more.
The burst runs have three nodes on one core, 90 client processes, 2,000 sources and no scans. The peak of 0.5.0 was calibrated at 8,149 table writes a
second under that noise, and is 16,463 on a quieter machine. Later runs assume 12,000. The timeout is 30 s, and refusals are retried.

| Run | 0.5.0 | With credits |
|---|---|---|
| 60% of 8,149, and five times that for 10 s | 29% of the peak in the burst, then 7 a second. 64,052 `indeterminate`. No recovery in 59 s | At least 13,400 a second in every 5 s. No failure. The p99 is normal 10 s after the burst |
| 60% of 12,000, and ten times that for 10 s; two runs | Not run | At least 12,800 and 10,400 in every 5 s of the burst. 102 of 57,696 and 51 of 83,467 failures are `indeterminate` |
| 24,000 for 60 s | Not run | About 14,000 on average, and 10,300 in the worst 5 s. 10 of 137,857 failures are `indeterminate` |
| All nodes restart: share of the steady rate in the next 5 s; worst p99 | 29%; 6.9 s | 95% and 101%; 4.5 and 4.3 s |
| One node is frozen for 5 s: worst p99 after it resumes | 406 ms | 1,178 and 291 ms |
| `brief.toml` with the nodes on one core, 30 s | Not run | 2,900 or more in every second, and no lease ends |
| 24 tenants offer 210 MB/s in commits of 256 KiB, beside 2,000 small table writes a second, with the nodes on 4 cores | Others' p99 by second: 85 to 4,943 ms. About 180 MB/s | 15 to 84 ms, against 9 to 19 before the load. About 68 MB/s |
| `small.toml`, 15 s, three alternating runs: commit p50, ms; store cores | 11.0, 8.7, 8.7; 0.52, 0.55, 0.50 | 7.7, 8.0, 9.2; 0.52, 0.56, 0.52 |

Both runs with a frozen node and one with a restart missed the target of a normal p99 within 3 s. In each, single later seconds were slow too.
One earlier run of the first version, at a load average of 125, was overloaded before its burst, for a reason that was not found.

The deadline, the client's window and the gateway's queue were built together, so their own gains are not known. The ablation that preceded
them, a fixed window of 24 calls, restored 58% of the peak.

### On an otherwise idle machine

The stress test ran three times on each commit, alternately, with TLS and three nodes on one of 32 AMD EPYC vCPUs. Its three scenarios ran at the
same time, on separate CPUs and one disk. Each run calibrated its own peak: 12,800 to 17,900 table writes a second at `c721856` (0.5.0), and 16,800 to 18,500
at `00127f0`. A run passes if its lowest goodput is at least 0.80 of the expected one, and its p99 recovers in time. None had a violation or a false expiry.

| Scenario | 0.5.0: lowest goodput; recovery, s | With credits | Allowed recovery, s | Passes |
|---|---|---|---|---|
| Burst of 5 times | 0.28, 0.07, 0.04; never | 0.70, 0.79, 0.77; 31, 55, 47 | 53 | 0 and 0 of 3 |
| One node frozen | 1.01, 1.00, 1.01; 4, never, never | 1.01, 1.00, 1.00; 3, never, 4 | 3 | 0 and 1 of 3 |
| All nodes restart | 0.43, 0.25, 0.02; 4, 4, never | 0.77, 0.13, 0.89; 2, never, 1 | 3 | 0 and 1 of 3 |

"Never" is not within 59 s of the burst, or 9 s of the other triggers. The first run with credits had a high p99 before its triggers, which favours its recovery times.
The collapse after a burst is gone, and its failed calls fell from 277,000 to 565,000 to 22,000 to 36,000. But **the target is missed,** and the other two
scenarios show no gain beyond the spread. The passes in the table above came from lower peaks on a loaded machine.

`brief.toml` with TLS shows no cost at normal load. In three alternated runs of `c721856` and `5703569`, which precedes the last changes of grants and links,
the visible p50 / p99 was 5.3 / 32.3, 3.6 / 9.5 and 3.9 / 9.8 ms against 3.7 / 11.2, 3.9 / 9.4 and 3.8 / 8.8, on 6.7 to 7.0 store cores in both.
The host withheld CPU in the first run of each.

## Write rates

A write was charged when it was admitted, and refunded if its answer showed no effect. An unknown outcome had to stay charged, resends had to be
recognised, and debts in seconds had to be converted at each change of the rate. Charging only successful answers would be one line, but a write whose
answer is "unknown" and which is never resent would be free. So the leader debits the rows that it applies, and debts are in bytes.
A transaction is answered before its decisions are applied, so its coordinator counts it for 300 ms more.

A resend of a write that was applied can now be refused for that write's own debit. The client then cancels the attempt, which returns its outcome.

## Where the goodput of a burst went

Traces of the grants and of the requests that each gateway started, and profiles of nodes and clients, showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| Reads had no limit | They go to the leader, and writes to a follower, so the two never met in a fair queue. A read returned its credits within the same poll. Gateways started up to five times as many reads as commits, which were offered equally | Reads have a rate. While writes wait, it is half of their cost |
| One window served all classes of a client | Its order of service set the mix, whatever the nodes preferred. Reads that waited in a node shrank the window of commits | A window for each lane |
| The latency target kept batches small | With three nodes on a core, the base latency is 3 ms, but a write takes 20 to 30 ms at 60% of the peak. A target of 36 ms held the grant near its least | The allowed delay is 100 ms, not 30. A repeated part's latency of 0 no longer counts as the base |
| Page faults | The thread that touches memory ahead of the heap took 10 to 28% of the core in a burst, and 16% after a restart | It runs at the lowest priority |

Each figure below is one run at an assumed peak of 15,000 table writes a second, with a timeout of 8 s, on a machine with a load average of 25 to 100.
The spread between equal runs is about as large as the smaller differences.

| Build | Mean goodput in the burst | Lowest in 5 s |
|---|---|---|
| Before; two runs | 8,800 and 11,600 | 6,600 and 9,000 |
| Only the allowed delay, at 300 ms | 8,500 | 6,800 |
| Only the allowed delay, at 3 s, which is no limit | 13,300 | 11,200 |
| Rates, lanes and 100 ms | 13,700 | 12,300 |
| Rates, lanes and 250 ms | 17,200 | 16,100 |

**Wrong guess:** that the latency target was the whole cause. A higher one alone lets more reads in. 250 ms was not adopted: a tenth of the writes would then
pass the 300 ms after which participants abort a transaction. The gains of rates and of lanes were not measured apart, nor was that of the thread's priority.

A rate adds to the queue for as long as it is too high. In a model with few writes, cutting it by the whole excess of the latency left a quarter of the node idle.
The square root of the excess leaves a tenth.

## Bulk loads

The fall from 180 to 68 MB/s did not repeat on a quieter machine. With one tenant, the build with credits loaded 150 MB/s at a p99 by second of 12 to 32 ms
for the others, and 0.5.0 105 MB/s at 8 to 50 ms, in one run each. The trace shows how noise would cause it: the limit shrank whenever others were slow, whatever the cause.

- The target is now the others' latency at the least limit plus 8 ms, as it was for a dominant tenant.
- One request at a time still carried over 100 MB/s, so the limit in flight is also a rate. It starts at 1 MiB, not 8.
- At four fifths of the logs' limit, bulk writes are refused and their grant shrinks. The rest is left to small writes.

The gains of these three were not measured apart.

## Reconnections

After a restart, handshakes took a quarter of the core. X25519 had been put first, but a rustls server prefers P-384 in any order, so each
handshake had a hello retry and a P-384 exchange. Without that group, handshakes took under 5% in the same profile. The rest of the outage is the
replay of the logs and its page faults: 1.2 and 2.5 s in two runs, depending on how fast the host backed new memory.

## Results of those changes

Three runs of `0de74e3` on an otherwise idle machine of 32 AMD EPYC vCPUs, with TLS. Four scenarios ran at a time, on separate CPUs and one disk.
The first three rows are the stress test, and the others are from `experiments/overload/measure.py`. None had a violation or a false expiry.
The commit also has new batching, holds, advances and reads, so the difference from `00127f0` is not that of flow control alone.

| Scenario | Lowest goodput in 5 s, of the expected | Recovery, s | Target |
|---|---|---|---|
| Burst of 5 times; peaks of 22,200, 21,600 and 17,400 | 1.00, 1.07, 1.02 | Never within 59 | Goodput met. **Recovery missed,** and worse than the former 31 to 55 |
| One node frozen | 0.99, 0.98, 1.00 | 2, never, 5 | Met in one run |
| All nodes restart | 0.54, 0.57, 0.42 | 6, never, 4 | **Missed,** and worse than two of the three former runs |
| Burst of 10 times | 0.43, 0.77, 0.88 | Never within 56 | **Missed** |
| Twice the peak for 60 s | 0.61, 1.05, 0.53; means of 0.81, 1.25, 0.86 | | 90% in one run. At most 0.04% of the failures were `indeterminate` |

| Scenario | Result | Target |
|---|---|---|
| `brief.toml` on one core | At least 5,622, 5,475 and 6,083 table writes in every second | Met |
| A bulk load for 10 s beside `brief.toml` | 118, 95 and 101 MB/s. Others' p99 by second has a median of 17, 19 and 18 ms, and a worst of 132, 26 and 22, against 4 to 6 before. Over the whole run it is 82, 19 and 16. None was refused | Met in two runs, and in every second in one |

On 12 cores of a machine with a load average of 30 to 130, and before the change to resends, every client was current 1.5, 1.4 and 1.0 s after a cut of 5 s; 3.4, 2.4 and 2.2 s
after one of 40 s; and 1.1, 1.0 and 0.9 s after a restart of all nodes. Scans raised the others' p99 from 30 to 46 ms to 51 to 57 there, which does not test the target.

The causes of the missed recoveries were not traced. One guess is that the ramp now finds a peak at which reads are held back, so that 60% of it is more than 60% of the capacity.
Another is that the reads' backlog drains last, and the read-then-write transactions, which are 2% and so set the p99, wait in it.

## What remains

- A backlog of over 128 files in one group still refuses small commits along with bulk writes.
- A flood of one tenant's key-range reads may raise the others' commits to the allowed delay of 100 ms.
- A leader that serves only reads has no latency to measure, so only its clients' windows limit them.

## Why the p99 did not recover after a burst

Traces of the grants and profiles of each second, with three nodes on one core. The machine had a load average of 50 to 240, and equal runs differed by a factor
of two in goodput, so each figure is one run and shows only a direction.

| Cause | Evidence | Change |
|---|---|---|
| The read of a read-then-write waited behind all other reads | These transactions are 2%, so they set the p99. It stayed at 6 to 15 s for 20 s after the backlog of writes had drained | Such a read, of up to 32 ranges, has the class of a small write. The p99 then fell below 0.6 s as soon as the writes had drained |
| The store ages during the run | The peak is measured on a young store. The read threads take 5% of the core at first, and 25 to 40% a minute later, when a read seeks in more files. Flushes and compactions take another 10 to 17% | None. 60% of that peak is then close to the capacity, so the backlog of reads outlasts the run |
| The base latency rises while reads load the node | Reads are not in flight, so writes count as unloaded. Twice the base rose from 15 to over 100 ms, and the target with it | None. It also gives the large batches on which the goodput of an overload depends |

| Variant, with the first change | Writes drained after the burst, s | p99 by second from then, ms | Before the burst |
|---|---|---|---|
| As it is | 39 and 53 | 220 to 600 | 35 to 270 |
| Reads get a quarter of the writes' cost, not half; four runs | 23, 25, 27 and 52 | 100 to 800 | 50 to 370 |
| That, and reads above half give way at 40 ms | 24 | 110 to 600, mostly about 190 | 46 to 111 |

**The target is still missed.** Neither variant was adopted. Both pay with reads, and a cluster whose usual write latency is 40 ms would never serve all of its reads under the second.
Cheaper reads of an aged store are the remaining lever.

## Limits that slowed the wrong work

| Fault | Seen as | Change |
|---|---|---|
| A client's window followed the mean queue delay of all answers | On 48 small machines, one saturated partition cut every tenant's goodput to a quarter. The cause was inferred from the code | [A window for those partitions](#a-saturated-partition) |
| A dominant tenant was limited whenever the others' p90 rose by 8 ms | Two tenants got 7,300 to 8,200 of 10,000 table writes a second from idle nodes with a noisy disk. The trace had the limit at 37 to 290 | It does not shrink while the data thread is under 60% busy, unless the writes are large |
| The same, where commits take 55 ms | On 12 small machines, commits waited in gateways for up to 2 s while replication took a steady 55 ms. The cause was inferred too | **Open.** In a model, it sufficed to let the tenant double the others' usual p90 |
| Each answer searched all waiting flows | 11% of an overloaded session's CPU | After a search that finds nothing, the next waits for a few answers. Not measured |

The second change has a unit test, but **no gain was shown on a cluster.** When the two tenants' run was repeated, the disk was quiet, and every variant carried the load at a p99 of 18 to 21 ms.
A dominant tenant at a round trip of 40 ms did not show the third fault on one machine.

## A saturated partition

A send that starts later and is answered sooner has passed every queue that the lane shares. So the lane's window now gets only that send's delay, and partitions whose answers
exceed it by 100 ms get a window of their own. One for each tenant was not built: with 600 tenants, even the least size would bound nothing.

In `keep_goodput_of_other_partitions_beside_saturated_one`, one partition has a queue of 1 s, and no call to the others is refused or takes 100 ms. Under a uniform overload in the simulator's
`burst` profile, two seeds have 7,205 and 7,293 commits in the 10 s of the burst, against 7,829 and 7,855 before, at peaks that are 2% and 5% lower. The builds differ in other changes too.
**It was not measured on a cluster with a saturated partition, nor alternated with the earlier build on real processes.** The only real bursts with it ran on a host that withheld
45% of the CPU time, and had a goodput of 0.24 to 0.44. A part of that may be this change's.

## The p99 after a burst is that of an aged store

One run at 12,000 table writes a second on one core had no burst at all. Its p99 by second was 50 to 500 ms for 50 s, and then 340 to 3,900, as after a burst.

| Share of the core | In the first seconds | After 70 s without a burst | After 70 s with one |
|---|---|---|---|
| Read threads | 0.5% | 13% | 23% |
| Flushes and merges | 0% | 15% | 13% |

The ramp finds its peak before the first flush, and while reads are held to half of the writes' cost. No rule of flow control can then make 60% of it a light load. The profiles are flat.
A lower priority for the read threads was not built, since it would starve reads beside any busy process.

After a restart of all nodes, one traced run committed nothing for 3 s. The core was busy with the replay of three logs, page faults (18%) and handshakes. Its backlog drained at twice the steady rate.

In a run at twice a peak of 20,000, before the windows of partitions, the mean goodput was 1.07 and the lowest of 5 s was 0.76. One of 532,636 failures was `indeterminate`.

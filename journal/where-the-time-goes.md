# Where the time goes

`jovial bench --set trace_hops=true` gives the phases, and `experiments/small-machines/measure.py --profile` each machine's time.
The trace and the profiler together took 18 millicores of a store machine.

**Question for 48 machines.** `growth.toml` does not fit one machine, and no profile was ever taken on machines of 2 cores. In which phase does a commit wait there,
what do a typical node, a hub and the largest tenant's leader spend their cores on, and how far is that from the skeleton on the same machines?

## The first table, at `9113d833`

`growth.toml` ran at its full rate on 48 store machines of 2 cores and 18 client machines of 8, with TLS. The machines' network is a tunnel on their own cores, and their
hosts are shared. The runs were shortened, with a timeout of 10 s: 15 s of steady load after 25 s of warm-up on one set of machines, and on another the burst at second 30 of 56.
The machines' figures are from the second set. Their clocks agreed within 0.4 ms. Each figure is one run, and no run had a violation.

### How long it took, and the limit

| Commit to visible at the worst controller, p50 / p99 in ms | Steady | Burst |
|---|---|---|
| Measured | 105 / 259. On the second set, the seconds' p99 was 309 to 2,611 | 197,000 of 250,000 table writes a second; 122,000 calls failed |
| The skeleton on the same machines, at one controller for each commit | 42 / 84 and 43 / 101 | 45 / 126 and 47 / 110 |
| The network and the disk alone | 8 | 8 |

- **The network and the disk.** A commit needs four messages in a row: to a majority of the timeline, on to the leader, to a follower, and to a controller. That is two idle round trips of 2.9 ms,
  and one sync of 2 ms. It takes a packet for each message, which these machines cannot afford: a packet costs 30 µs in the tunnel at each end.
- **The skeleton** has the store's messages, batched to the packets that the machines can afford, and no state machines. It is the limit that counts, and the store took 2.5 and 3 times as long.
- **CPU.** Measured primitives (a cache miss of 0.18 µs, a socket write and read of 8, a sync of 50) add up to 3.5 cores for the steady load: 1.5 for 4,000 socket writes
  a second on each node, 0.6 for commits, 0.4 for reads and scans, 0.4 for frontiers, 0.3 for syncs and 0.3 for the rest. The nodes took 27, and their machines 63.

### Phases

Milliseconds, for the commits that succeeded. "Slowest" is the mean over the slowest 1%.

| Phase | Steady: p50 | p99 | Slowest | Burst: p50 | p99 | Slowest |
|---|---|---|---|---|---|---|
| Client: schedule, reads, earlier attempts | 0.2 | 33 | 20 | 0.6 | 9,257 | 8,804 |
| Client: credits and resends | 0.0 | 0.2 | 0.9 | 3.5 | 3,908 | 2,307 |
| Client to gateway | 4.4 | 22 | 7.5 | 11 | 85 | 11 |
| Gateway: queue and credits | 0.8 | 12 | 15 | 4.0 | 4,182 | 1,679 |
| Gateway to leader | 13 | 55 | 33 | 48 | 409 | 74 |
| Timeline: floor | 14 | 56 | 24 | 44 | 272 | 55 |
| Leader's queue | 0.2 | 9.8 | 7.5 | 1.2 | 55 | 17 |
| Replication | 5.5 | 19 | 10 | 19 | 90 | 22 |
| Log sync, which itself takes 2 | 8.1 | 27 | 14 | 17 | 87 | 19 |
| Commit notice and apply | 7.0 | 30 | 16 | 28 | 163 | 61 |
| Timeline: publication | 0.0 | 13 | 2.0 | 0.0 | 21 | 1.2 |
| Reply to gateway | 12 | 53 | 26 | 37 | 257 | 59 |
| Reply to client | 4.4 | 17 | 5.4 | 7.5 | 142 | 36 |
| **Acknowledged after** | 77 | 196 | | 551 | 11,578 | |
| **Seen by 50% of its controllers after** | 82 | 215 | | 635 | 11,669 | |
| **By 90%** | 93 | 236 | | 702 | 11,756 | |
| **By the last** | 111 | 264 | | 830 | 11,868 | |

### Machines

Millicores of 2,000, from `/proc/stat` and `perf`. A sample's term is that of its thread and its stack. "Typical" is the median of the 48.

| | Steady: typical | Hub | Largest tenant's leader | Burst: typical | Hub | That leader |
|---|---|---|---|---|---|---|
| Computing | 492 | 389 | 484 | 747 | 455 | 627 |
| Of which frontiers; reads and scans | 87; 46 | 97; 2 | 115; 17 | 90; 193 | 83; 8 | 117; 118 |
| Sending: system calls, the kernel's threads and the tunnel | 501 | 594 | 513 | 461 | 614 | 506 |
| Disk: syncs, flushes and the kernel's threads | 110 | 34 | 121 | 113 | 32 | 66 |
| Busy in all, with interrupts that `perf` misses | 1,310 | 1,338 | 1,396 | 1,487 | 1,349 | 1,469 |
| Stolen by the host (90%; the most) | 117 (438; 891) | 113 | 91 | 168 (274; 674) | 188 | 137 |
| Idle, and of that waiting for the disk | 518, 26 | 537, 14 | 512, 24 | 327, 9 | 435, 10 | 392, 6 |
| The data thread: running; waiting for a core | 471; 345 | 314; 357 | 485; 356 | 505; 437 | 379; 412 | 556; 383 |
| Packets sent a second; MB | 7,400; 12 | 10,300; 7 | 7,700; 30 | 5,800; 27 | 10,600; 17 | 7,800; 37 |

No machine was busy for more than 1.63 cores. The skeleton kept one busy for 0.84, and 1.0 in the burst. A client machine was busy for 3.2 of its 8 cores, and lost 0.8 to its host.

### Why the last were last

- **The machines are busy, and so a commit waits for rounds.** A data thread has work for 82% of the time, and waits for a core for 42% of that, behind the tunnel that its own packets wake. A message thus
  takes 6 to 10 ms from one node to the next, of which the network has 1.8. A commit makes about ten such hops, and half of its time is the way to the leader and back, and the floor.
- **Steady, with no queue for credits:** 42% of the slowest 1% span several partitions, against 5% of all. They wait for the slowest of several machines twice, for the votes and for the frames.
- **Steady, in the runs with a p99 of 0.7 s or more:** up to 87% of the slowest 1% were the largest tenant's, which has 11% of all, and they waited at their gateways for its leader's credits.
- **The tail of the controllers** is 18 ms at the median, from 90% to the last. No controller or gateway was last for more than 6% of the slowest commits.
- **In the burst** every hop takes three times as long. Reads become the largest term, and the three largest tenants have 78% of the slowest 1%. At its end, the store took 3,400 of the largest
  tenant's 27,000 table writes a second, and all of its reads.

**Second question for 48 machines.** What does each of these gain where a hop costs 8 ms: a gateway in the leader's column, voters without clients, no hubs, and credits that
allow for noise? Voters are dedicated only from 32 nodes on, and one machine gives a hop neither that cost nor its packets' cost.

## What the table led to

Each row is one run of the steady load, for 15 s. Rows of one block ran on the same machines, in this order. There was no budget for three runs of each,
and the hosts' contention changed within minutes, so the medians are more reliable than the p99. The variants that were not kept are in `experiments/small-machines/hops.patch`.

| Variant | To the leader; floor; reply, p50 | Commit p50 / p99 | Credits at the gateway, p99 | Visible p99 of the median second | A hub's packets a second |
|---|---|---|---|---|---|
| **The skeleton had 42 / 84** | | | | | |
| No change | 13; 14; 12 | 77 / 196 | 12 | 280 | 9,300 |
| Columns, and voters without clients | 11; 12; 10 | 76 / 620 | 469 | 611 | 7,800 |
| That without hubs | 11; 6.4; 8.9 | 69 / 327 | 256 | 600 | 14,200 |
| Voters without clients | 14; 10; 13 | 80 / 299 | 72 | 351 | 7,900 |
| That without hubs, and syncs 4 ms apart instead of 8 | 15; 6.8; 10 | 76 / 483 | 53 | 389 | 12,300 |
| **The skeleton had 53 / 155** | | | | | |
| Columns, voters without clients, and the wider allowance | 15; 15; 15 | 104 / 356 | 14 | 585 | 6,800 |
| That with the read threads at a nice value of 10 | 16; 14; 15 | 108 / 471 | 21 | 901 | 7,400 |
| No change | 21; 24; 20 | 143 / 4,612 | 3,239 | Calls failed | 7,600 |

- **Credits were the tail.** A leader limits its dominant tenant when the others' p90 is 8 ms above its usual value. Here that p90 is about 100 ms, and varies by far more than 8 from one
  interval to the next, so the limit kept falling to its least. It may now double. **Wrong guess: that columns could only help.** They put a tenant's writes on a third of the gateways, each of which has
  its own limit, and made that tail three times as long until the allowance changed. The cost is that a noisy tenant can double the latency of others, where that is above 8 ms.
- **Columns** save a commit 10 ms on the way to its leader and 7.5 on the way back, measured within one run. Only 54% of the commits took such a gateway, against 32% by chance, probably since a client
  prefers any gateway whose pings were prompt. That preference stays: it left the slowest machines 0.2% to 0.9% of the commits, and the fastest 6%.
- **Voters without clients** halve the CPU time of a hub's data thread, and shortened the floor by 2 to 9 ms. The other 43 nodes were no busier.
- **No hubs** would save 6 ms more, but a voter then sends 14,000 packets a second, which grows with the cluster. **More syncs** saved 2.5 ms for 60 millicores, which these machines lack. **A lower priority
  for reads** changed nothing in the burst. None of the three was kept.
- **The last controller** was mostly on a client machine that its host starved. One of the 18 lost 5.2 of its 8 cores, and had the last controller for 59% of the commits.

**Third question for 48 machines.** What is the table after this release's changes, and do machines of 4 cores meet the targets that those of 2 miss?

## The second table, at `94efc5b7` with the fix of `976a91a3`

`growth.toml` ran once on each kind of machine, with 30 s of warm-up, 30 s of steady load, the burst of 20 s and 6 s more, and a timeout of 10 s. Neither history had a violation
in its 120 million operations, and no lease expired falsely.

| | 2 cores: steady | Burst | 4 cores: steady | Burst |
|---|---|---|---|---|
| Table writes a second | 80,000 | 192,000 of 250,000 | 80,000 | 249,000 |
| Failed calls | | 205,000, with those just after it | 0 | 0 |
| Each second's visible p99: least, median, most | 254, 396, 698 | Failures | 150, 277, 1,087 | 274, 410, 969 |
| The skeleton's p50 / p99 | 41 / 72 | 44 / 74 | 41 / 92 | 44 / 164 |
| **Phases, p50 / p99 in ms** | | | | |
| Client: schedule, reads, earlier attempts | 0.2 / 45 | 0.4 / 9,265 | 0.2 / 16 | 0.3 / 43 |
| Client: credits and resends | 0.0 / 0.5 | 32 / 4,829 | 0.0 / 0.5 | 0.0 / 0.8 |
| Client to gateway | 5.2 / 33 | 17 / 116 | 2.5 / 13 | 3.8 / 21 |
| Gateway: queue and credits | 0.9 / 7.9 | 8.2 / 3,096 | 0.2 / 3.4 | 1.2 / 176 |
| Gateway to leader | 11 / 47 | 58 / 605 | 4.1 / 38 | 10 / 53 |
| Timeline: floor | 11 / 46 | 49 / 237 | 4.9 / 38 | 9.1 / 49 |
| Leader's queue | 0.3 / 8.0 | 2.3 / 314 | 0.1 / 9.6 | 0.3 / 17 |
| Replication | 5.5 / 16 | 31 / 126 | 2.3 / 13 | 5.5 / 21 |
| Log sync | 8.2 / 21 | 27 / 110 | 3.2 / 27 | 6.5 / 25 |
| Commit notice and apply | 7.5 / 32 | 43 / 221 | 2.5 / 14 | 7.3 / 32 |
| Timeline: publication | 0.0 / 7.4 | 0.0 / 14 | 0.0 / 3.7 | 0.0 / 2.6 |
| Reply to gateway | 12 / 49 | 56 / 286 | 4.3 / 32 | 11 / 57 |
| Reply to client | 4.9 / 45 | 8.8 / 323 | 2.3 / 12 | 4.0 / 20 |
| Acknowledged after | 76 / 203 | 665 / 13,189 | 31 / 156 | 70 / 325 |
| Seen by 50% of its controllers after | 82 / 223 | 872 / 13,442 | 34 / 192 | 83 / 401 |
| By 90% | 94 / 247 | 975 / 13,580 | 44 / 227 | 101 / 459 |
| By the last | 124 / 404 | 1,100 / 13,723 | 67 / 291 | 129 / 531 |
| **The median store machine, in millicores** | | | | |
| Computing, and of that reads and scans | 484, 39 | 730, 147 | 542, 44 | 949, 197 |
| Sending | 489 | 465 | 895 | 834 |
| Disk | 116 | 98 | 230 | 209 |
| Busy in all | 1,364 | 1,510 | 2,051 | 2,307 |
| Stolen (90%; the most) | 63 (116; 266) | 137 (185; 230) | 143 (1,013; 2,269) | 128 (785; 2,263) |
| Idle, and of that waiting for the disk | 573, 31 | 348, 8 | 1,721, 276 | 1,427, 122 |
| The data thread: running; waiting for a core | 462; 356 | 500; 455 | 579; 159 | 622; 207 |
| Packets sent a second | 6,300 | 5,300 | 14,800 | 11,600 |

**On 2 cores, the median has not moved since the first table, and the burst is no better:** 192,000 against 197,000, with more failed calls, on other machines. The steady tail of seconds is gone.

| Why the last were last | |
|---|---|
| 2 cores, steady | Three controllers were last for 65% of the slowest 1%. All were on the client machine that lost 4.4 of its 8 cores to its host |
| 2 cores, burst | The two largest tenants had 82% of the slowest 1%, in refusals and retries. The largest one's leader spent 354 millicores on reads, and sent 55 MB a second |
| 4 cores, steady | Slower machines: a tenth of the store machines lost a core or more. One that lost 1.6 led 2% of the commits, and 29% of the slowest |
| 4 cores, burst | More work: the largest tenant had 65% of the slowest 1%, which waited for its leader's credits |

### What stands in the way

- **The burst on 2 cores: CPU.** A machine gives out at 1.5 busy cores, and has 1.36 busy before the burst. Packets take 0.47 of that and syncs 0.1, whatever the load. At 192,000 table writes a second,
  computing has the 0.73 that is left, against 0.48 at 80,000. The whole burst took 0.95 on 4 cores. So a node must compute a quarter less, and the profile is flat: the largest term, reads, has a fifth.
- **The steady p99 on 2 cores: ten hops, each of which waits for a round.** Even the median is above the skeleton's p99. Shorter rounds need packets, and 4 cores show the price: 2.3 times the packets for a median of 31 ms.
- **The p99 on 4 cores: the hosts.** A commit needs its gateway, its leader, two hubs and a controller's machine, and no copy of the work runs elsewhere. With a tenth of the machines starved, the slowest 1% meet one.
  The skeleton had 92 and 164 ms there. No machines that could be had met the targets of 100 and 200 ms.

## `brief.toml` on one machine

`jovial bench workloads/brief.toml --set duration_secs=20 --set trace_hops=true` ran once at `4685acfc`. The five nodes and all clients had 32 otherwise idle cores and one disk, without TLS.
[performance.md](../docs/performance.md#commit-latency) has three nodes with TLS.

| Commit to visible, p50 / p99 | Limit |
|---|---|
| 3.0 / 9.3 ms | About 1 ms: one sync, and four messages on loopback. The primitives add up to 0.35 cores, and the nodes took 6.6 |

| Phase, in ms | p50 | p99 | Slowest |
|---|---|---|---|
| Client: schedule, reads, earlier attempts; credits | 0.18; 0.02 | 0.79; 0.16 | 0.66; 0.04 |
| Client to gateway; its queue and credits | 0.18; 0.01 | 1.22; 0.21 | 0.67; 0.10 |
| Gateway to leader; floor; leader's queue | 0.16; 0.13; 0.02 | 1.38; 0.63; 0.27 | 1.01; 0.29; 0.15 |
| Replication; log sync; notice and apply; publication | 0.12; 1.25; 0.06; 0.00 | 0.42; 2.54; 0.70; 0.09 | 0.30; 1.82; 0.35; 0.02 |
| Reply to gateway; to client | 0.14; 0.23 | 1.37; 0.89 | 0.97; 1.02 |
| Frontier: to 50%, 90% and the last of its controllers | 0.28; 0.31; 0.14 | 2.76; 4.05; 3.48 | 1.00; 3.32; 2.20 |
| Acknowledged after | 2.7 | 7.8 | |
| Seen by 50%, 90% and the last of its controllers after | 3.0, 3.4, 3.7 | 8.8, 10.5, 11.1 | |

The log's sync is the largest phase, with almost half of the median acknowledgement. The slowest 1% spend 6.5 of their 14 ms in the frontier phases.
On 12 cores, of which other programs took 3.2, an earlier commit had 15.5 / 46 ms with TLS.

**Fourth question for 48 machines.** The tables above are from 30 s on a new store. What is the table for all of `growth.toml`, whose store ages for 150 s, after the fixes of 0.7.0?
How much of the tail and of the failed burst is the default memory limit, which one machine cannot give to 48 nodes?

**Fifth question for 48 machines.** Which messages make up a node's packets and bytes on the full grid, how many packets are bare TCP acknowledgements, and what does the tunnel save without them?

**Sixth question for 48 machines.** Which of the shortened paths and waits of a commit gain where a hop costs 8 ms, and what do they cost in packets? What is the table with the faster reads and the other changes?

[background-traffic.md](background-traffic.md), [cpu-terms.md](cpu-terms.md) and [fewer-hops.md](fewer-hops.md) answer the fifth and the sixth. Two runs for the sixth were lost to a binary that lacked its variants.

## The third table: whole runs, before and after the changes of 0.7.0

All of `growth.toml` ran with TLS, a timeout of 10 s, the trace and the profiler. "Before" is `eea7ce72`. "After" has [key indexes](aged-reads.md), the higher memory limit, less background traffic,
the shared votes and the first version of [the new flow control](backlogs.md), but not the hubs that follow the clock. **The two ran on different machines, and the second set was slower:** compare the
terms and their shares, and take the gain from the alternated runs below. No history had a violation, in 178 and 166 million operations.

| | Before: steady | Burst | After: steady | Burst |
|---|---|---|---|---|
| Table writes a second | 80,000 | 187,000 of 250,000 | 80,000 | 191,000 |
| Each second's visible p99: least, median, most | 205, 326, 745 | Failures | 206, 349, 5,151 | Failures |
| The limit: the skeleton's p50 / p99 on the same machines, minutes later | 43 / 115 | 44 / 102 | 48 / 378 | 53 / 549 |
| **Phases, p50 / p99 in ms** | | | | |
| Client: schedule, reads, earlier attempts | 0.2 / 36 | 0.3 / 9,067 | 0.2 / 69 | 0.3 / 5,804 |
| Client: credits and resends | 0.0 / 0.4 | 0.0 / 4,771 | 0.0 / 92 | 0.0 / 5,040 |
| Client to gateway | 5.5 / 24 | 22 / 164 | 6.6 / 46 | 37 / 264 |
| Gateway: queue and credits | 0.9 / 8.2 | 16 / 4,774 | 1.2 / 12 | 23 / 3,623 |
| Gateway to leader | 11 / 56 | 71 / 593 | 15 / 68 | 131 / 1,115 |
| Timeline: floor | 9.8 / 71 | 60 / 295 | 11 / 58 | 101 / 427 |
| Replication | 5.4 / 18 | 39 / 181 | 6.9 / 25 | 73 / 358 |
| Log sync | 8.3 / 24 | 33 / 129 | 9.4 / 29 | 57 / 226 |
| Commit notice and apply | 7.4 / 35 | 53 / 229 | 9.3 / 40 | 98 / 402 |
| Reply to gateway | 11 / 54 | 66 / 346 | 10 / 55 | 95 / 528 |
| Reply to client | 4.1 / 20 | 9.4 / 260 | 6.2 / 55 | 20 / 265 |
| Acknowledged after | 73 / 218 | 587 / 13,973 | 89 / 451 | 937 / 8,307 |
| Seen by 50% of its controllers after | 79 / 251 | 761 / 14,183 | 96 / 459 | 1,232 / 8,665 |
| By 90% | 92 / 297 | 888 / 14,260 | 116 / 621 | 1,527 / 8,919 |
| By the last | 110 / 334 | 1,099 / 14,325 | 145 / 1,761 | 1,962 / 9,241 |
| **The median store machine, in millicores** | | | | |
| Computing; of that short reads; scans | 498; 42; 10 | 765; 134; 44 | 480; 22; 7 | 665; 49; 20 |
| Sending | 492 | 450 | 533 | 514 |
| Disk | 111 | 97 | 109 | 92 |
| Busy in all | 1,326 | 1,498 | 1,351 | 1,458 |
| Stolen (90%; the most) | 103 (510; 1,104) | 159 (351; 553) | 116 (335; 480) | 213 (278; 375) |
| Idle | 527 | 324 | 486 | 325 |
| The data thread: running; waiting for a core | 459; 337 | 495; 465 | 442; 382 | 495; 444 |
| Packets sent a second; MB | 6,900; 13 | 5,200; 31 | 5,700; 12 | 4,600; 26 |
| Stolen from a client machine of 8 cores (90%) | 420 (1,302) | | 881 (3,573) | |

**Why the last were last.** Before, in the steady load, the three frontier phases were the longest for the slowest 1%, and transactions on several partitions were 23% of those against 5% of all. In the burst
the three largest tenants had 88% of the slowest 1%. After, the slowest 1% of the steady load spent 1.0 s waiting for their own client's credits and 1.0 s for the last controller, and under 0.1 s in the store.
A tenth of the client machines had lost over 3.5 cores.

**The memory limit** of 1 GiB was a large part of the failed burst. With 3 GiB, on the first machines, it carried 218,000 table writes a second instead of 187,000, and 81,000 calls failed instead of 235,000.
That run was unprofiled, and ended 20 s earlier. The default is now about 2.4 GiB there.

### Alternated with 0.6.0

These ran in this order on the second set of machines, with the trace. The hosts' contention rose meanwhile. The benchmark of 0.6.0 gives a repeated call up to twice its timeout, which lowers its count of failures.

| Build | Steady seconds' visible p99: least, median, most | Table writes a second in the burst | Failed calls | Last second with failures, of 120 |
|---|---|---|---|---|
| After, with the profiler | 206, 349, 5,151 | 191,000 | 458,000 | 101 |
| 0.6.0 | 356, 1,150, 4,251 | 126,000 | 958,000 | 115 |
| After | 391, 796, 3,912 | 182,000 | 471,000 | 115 |
| 0.6.0 | 422, 757, 4,370 | 135,000 | 916,000 | 117 |

### What stands in the way

- **The burst: CPU.** A machine still gives out at 1.5 busy cores, of which sending takes 0.5 and the disk 0.1. The data thread has work for 94% of the burst, and gets a core for half of that.
  Reads are no longer the largest term. What remains is a flat 0.67 cores of computing at 191,000 table writes a second, so the burst needs a quarter less, and [small savings](cpu-terms.md) found 3%.
- **The steady p99: starved machines, of clients too.** The benchmark reports the worst controller, which is on whichever client machine its host starves most. The skeleton, which reports one controller
  for each commit, itself had a p99 of 378 ms on the second set. A leader has no second path, and a client on a starved machine shrinks its windows, although that does not help it.
- **The median: about nine hops of 7 to 10 ms.** [Fewer hops](fewer-hops.md) gained a sixth, and no shorter wait gained anything, because a node pays for it in packets.

**Seventh question for 48 machines.** Those machines were unusually contended, and the flow control and the hubs have changed since. How do the finished changes compare with 0.6.0 and the skeleton on another set?

That set was more contended still: the median client machine lost 1.4 cores, and the skeleton had 53 / 791 ms, and 58 / 1,280 in its burst. One run of `d76976d5` had a commit p50 / p99 of 86 / 510 before the burst,
and a visible p99 of 644 in the median second. The burst carried 202,000 table writes a second, and 365,000 calls failed, until second 110. There was no violation.
One run of 0.6.0 after it had 5,500 in the median second and failures before the burst. That carried 140,000 a second, and 787,000 calls failed, until second 118.
**For 20 s after the backlog had drained, goodput stayed near 72,000 of the 80,000 offered.** The second run on the earlier set did the same, and neither was traced.

## Faults at full size

**Eighth question for 48 machines.** The flow control, the hubs and the log's syncs have changed since 0.6.0, whose calls failed for most of a minute after a cut or a power loss.
At the steady rate of `growth.toml`, do calls still fail without a fault, under single faults, or over 10 s after service resumes? Does any promise break under real power loss?
No one machine can carry that load, or drop unsynced writes.

One run each of `b35698a5`, with TLS and `timeout_secs=10`, on a new store in three zones. The histories had **no violation in 530 million operations**, and every collection was audited.
No lease ended falsely, except in the cut, which must end them. The skeleton was not run, and the figures of 0.6.0 are from other machines.

| Run | Now | 0.6.0 |
|---|---|---|
| 150 s. From second 58, 20 s apart: the catalog's leader is killed for 10 s, the authority's is frozen for 8 s, a node loses power for 5 s, and one is wiped | 14 calls failed. 13 of them had started before the first fault, and the cause was not traced. Commit p50 / p99: 104 / 773 ms | 121 failed |
| All clients are cut off for 40 s | The last second with over 1% of failures was the fifth after the cut had healed. About six calls a second failed from then on, which is near the rate at which workers with ended leases exit | 58 s |
| Later in that run, a zone loses power for 15 s | No call failed during the loss. 3,500 that started within about 7 s of its return did | 12 s |
| All nodes lose power for 5 s | No commit for 11 s. **Calls that started up to 24 s later failed,** and goodput fell to 61,000 a second after 12 s. Nodes took 720 detours in 33 s | 42 s |

The run of 240 s without faults was not made. These runs preceded the fix of [multiplied resends](bugs/resumed-node-multiplies-resends.md), which may be a cause of the last row.

**Ninth question for 48 machines.** Since those runs, resends are bounded, and a candidate change backs off the probes for leaders and the resends of catalog snapshots, which the simulator shows to swamp the nodes after an outage.
With that change, do calls still fail over 10 s after service resumes from the power loss of a zone or of all nodes? Do any fail in 240 s without a fault, or under single faults on the store that those 240 s have aged?

One run each of `7e23b92e` with the changes of `86a9903a` and `a896ac58`, set up as above on other machines. A power loss also deleted the sync markers, as a reboot does.
The histories had **no violation in 791 million operations**, and every collection was audited. No lease ended falsely; the cut ended 2,493, as it must.
No run lacked the two changes, so their share of the gain is unknown. The timeline counts a call in the second of its start, but the counts of failures have only its end.

| Run | Seen |
|---|---|
| 180 s. At second 34, a zone loses power for 15 s | **390 calls failed,** on all client machines. They ended from second 46 to 58, so with a timeout of 10 s they had started during the loss. The visible p99 rose until over 1% failed in seconds 42 and 43, and was normal 9 s after the return. The cause was not traced. The earlier run had no failure during the loss |
| At second 94 of that run, all nodes lose power for 5 s | No commit for 11 s. The last second with over 1% of failures was the tenth after that, and the last failure ended about 20 s after it, so the target of 10 s is met only within the measurement's error. Goodput had no dip, and the p99 was normal after 21 s. 585,000 calls failed, and nodes took 260 detours |
| 335 s, of which the first 252 have no fault | **13 commits failed** from second 235 to 242, 12 of them as `overloaded`. All were on the client machine whose host withheld most CPU time, 4.4 of 8 cores over the run. The median second's visible p99 was 272 ms in the first minute, and 618 in the fourth |
| Then, 20 s apart: the catalog's leader is killed for 10 s, the authority's is frozen for 8 s, a node loses power for 5 s, and one is wiped | No call failed. The worst second's visible p99 was 2.2 s, against 4.3 s before the faults. The whole run's commit p50 / p99 was 75 / 311 ms |
| 150 s. At second 31, all clients are cut off for 40 s | Commits resumed within 2 s, at up to 279,000 table writes a second. No later second had over 1% of failures, and the last failure ended about 11 s after the cut. The p99 was normal after 8 s |

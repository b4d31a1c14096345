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

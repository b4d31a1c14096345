# Small machines, and many of them

All runs here used virtual machines of 2 cores for the store and 8 cores for clients, with mutual TLS. Their
network is a tunnel that runs on the same cores, with a round trip of 2 to 3 ms. Speeds vary between such
machines by up to a factor of 2. Each figure is one run of 12 to 35 s unless it says otherwise, so small
differences mean nothing. Every run that finished had 0 violations.

## Three nodes: packets are the limit

The first run of `brief.toml` had a commit-to-visible p99 of 182 ms, and two more had 309 and 161. Each node
handled about 16,000 packets a second, a third of them bare acknowledgements. The store took 0.7 cores, and
the tunnel 0.7 more. At a tenth of the load the p99 was already 19 ms, so the target of 25 ms leaves no room.

| Change, each on top of the kept ones above it | Commit p50 | Commit-to-visible p99 | Kept |
|---|---|---|---|
| None | 46 ms | 161 ms | |
| Empty appends and downgrades share packets while the node is slow | 37 | 165 | Yes. It halves the workers' packets, and costs those calls 100 ms at p50 |
| `TCP_QUICKACK` off after each read | 37 | 143 | No. It saved about 200 packets a second |
| 2,000 frames a second per node, not 5,000 (with the previous row) | 23 | 110 | Yes |
| Requests taken at 3 ms ticks | 28 | 131 | Yes, for its gain on one machine |
| 6 ms ticks | 25 | 103 | The tick now stretches with the round trip |

Without the source appends, and with no other change, the p99 was 77 ms. The guess that peer messages dominate was wrong:
they were under 3,000 packets a second, since a slow node batches them by itself.

At 16,000 table writes a second the p99 was 150 and 166 ms. At 40,000 the nodes acknowledged 27,000 and
refused the rest.

With all of these, three runs alternated with etcd had a p99 of 180, 164 and 143 ms. That was another set of
machines. etcd did not sustain the rate on them: it committed 370, 5,122 and 5,580 of 8,000 table writes a second.
That is far worse than its p99 of 225 to 724 ms in an earlier measurement, and the cause was not investigated.

## Congestion collapse

Cutting one node's power took goodput to 0 for 18 s, and the backlog never drained. Each of 270 clients probed
each replica of 12 groups on its own jittered timer, and every retry took a packet. Jitter spreads retries in
time, which is wrong within one process: there they should coincide. Now retries and probes wait for instants
that a process shares, with a random phase between processes, and on a slow link so do new requests.

After that, the same fault left goodput at 2,100 to 5,200 a second for 4 s. The backlog was gone after 7 s, 2,783
calls were refused as overloaded, and no lease expired. SIGKILL of a node failed no call, with a longest stall
of 1.6 s. Two of these nodes cannot carry `brief.toml` with any slack.

## Scaling

Uniform tenants, 32 sessions, 8 controllers and 16 workers, with 100 tenants, 1,000 tables and 100 reads a second
per node. Cells are commit-to-visible p99 in ms; every offered write was acknowledged.

| Nodes | 3,000 table writes/s per node | 5,000 | 8,000 | 11,000 |
|---|---|---|---|---|
| 6 | | 88 | 125 | 150 |
| 12 | | 158 | 182 | 281 |
| 24 | | 150 | 203 | No result in 47 s |
| 48 | 99 | 143 | No result in 47 s | |

At a p99 under 160 ms, throughput from 12 to 48 nodes is linear: 60,000, 120,000 and 240,000. From 6 nodes it is
not: 66,000 there, so 0.45 of linear. With a p99 under 100 ms, 48 nodes carry 144,000 against 30,000, or 0.6. In a
small cluster all partitions share a few peers, so their messages share packets; in a large one each has its own.
Placing the partitions of a node on the same few peers should recover much of that, at the price of slower repair.

## The growth workload

`growth.toml` on 48 store machines and 30 client machines failed three times, each time later.

1. **Set-up never finished.** 2,700 clients opened TLS connections to the five voters. A handshake waited in the
   queue for longer than the client's 2 s, so the node finished handshakes that nobody wanted any more: 44,000 on one
   node. A client now gives up on the TCP connection after 2 s, but on the handshake only after 20 s.
2. **Set-up still did not finish.** 300 sessions each resolved 90,000 names at the catalog's leader, which received
   5.5 GB. Bulk lookups now go to any node's copy of the catalog.
3. **The load ran, and collapsed.** Goodput was about 30,000 of 80,000 a second on the parts that were inspected, and
   calls timed out. One inspected node had 2,600 client connections and 50,000 packets a second. The run was stopped
   before its history was checked. The voters also still accepted some 58,000 connections each.

Between the first two, the timeline's pacing went from 30 to 200 µs per node, and in clusters of 32 nodes or more the
voters stopped receiving new partitions. Both follow from a node serving about 8,000 packets a second each way.
Neither was measured by itself.

The cause of the third is that each connection carries one or two requests a second, so nothing can share a packet:
2,000 workers each write to about 22 nodes, and 400 controllers hear from all of them. The same 150,000 collections,
6 million holds, 80,000 table writes and 60,000 appends a second ran with 100 controllers, 60 sessions and 200 workers,
a tenant skew of 0.7 and no burst:

| | |
|---|---|
| Acknowledged | All; no failed call, no false expiry, 13.1 million operations checked |
| Commit-to-visible | p50 102 ms, p99 736 ms; 350 to 690 ms in each second after the first four |
| A node killed under that load | No failed call; p99 686 ms in that second |
| The longest stall | 11 s. The first four seconds had a p99 of 1.3 to 3.7 s, probably from connections that were still opening |
| Store | 22 cores in all, 521 MiB in the largest node. The median machine was 81% busy |

To carry the whole topology, the design must change so that a process talks to one or two nodes, which relay for it.
Then a node has some 60 client connections and 47 peers, all dense enough to batch. The next section has that.

## Second attempt: rounds, relays and cells

The relay of [relay.md](relay.md) now exists, and partitions are in [cells](placement.md). "With relays" means one on
each 8-core client machine. Packets are TCP segments in and out, counted per connection. Every run that was checked
had 0 violations. Runs on one line of a table shared their machines unless it says otherwise.

**Wrong guess: client packets are the load.** On 12 nodes at 7,000 and then 11,000 table writes a second each:

| | Client packets per node | Machine busy | Commit-to-visible p99 |
|---|---|---|---|
| Direct | 6,400 | 77% | 161 ms |
| Relays | 2,900 | 77% | 162 |
| Relays, 500 packets a second | 1,100 | 75% | 135 |

Six nodes at only 500 to 800 table writes a second each were still 58% busy, with 4,100 packets a second within a cell.
The data thread waited for a core as long as it ran. A node runs as many rounds as it can, so it spends any saving
on more and smaller rounds, whose queues are the latency.

| Pacing on those 12 nodes | Direct | With relays, other machines |
|---|---|---|
| None (the first run on its machines, which is usually the worst) | 209 ms | |
| Requests taken every 8 ms | 168 | |
| Timeline exchanges every 6 ms | 162 | |
| Exchanges and proposals every 6 ms, or 8 with relays | 152 | 93 |
| The data thread runs every 2 ms | 140 | |
| Exchanges and proposals at one queueing delay | | 116 |
| Every 8 ms, and the data thread every 1.5 ms | | 98 |
| 400 frames a second | 148 | |

The fixed intervals for exchanges also hedged later. The kept design paces exchanges and proposals by three times the
timeline's queueing delay, which is its round trip minus the lowest one seen. A fixed interval would cost a fast cluster
latency, and the round trip itself would cost a cluster that spans zones. Pacing the data thread gained nothing on top.
A `Settle` now waits for another packet to its node; that was not measured by itself.

### Three nodes

`brief.toml`, with its 270 clients on three machines, at `e4c67c9`:

| Run | Commit-to-visible p50 / p99 | Store machines |
|---|---|---|
| Relays, three runs of 20 s | 25-26 / 63, 60, 63 ms | 70% busy; the store takes 0.65 cores of each |
| etcd, alternated with those, 12 s | 50-100 / 545, 544, 308 | |
| Direct, 20 s, other machines | 34 / 84 | 74% busy |
| Relays, 40,000 table writes a second, 60 s | 40 / 128; all acknowledged | 84% busy |
| The same for 12 s, at `8cafd08` | 40 / 98 | 82% busy |

etcd sustained the rate this time, with its writers on the leader, its watchers on the followers and a fresh cluster
for each run. What was wrong before is still unknown. With pacing at one queueing delay, on other machines, our p50 was
17 ms and the p99 the same, so the longer interval costs three nodes some 8 ms at the median.

All three nodes were killed for 2 s and lost their sync markers, as in a power loss, though the page cache survived.
Commits resumed within 2 s of the restart in both of two runs, and the p99 was normal again after 4 and 6 s, with no
failed call. It took 10 s before. Relays, cheaper handshakes and admission all changed, so their shares are unknown.

### Scaling

`experiments/scaling/uniform.toml` with relays, in steps of 8 s. Cells are the median of each second's commit-to-visible p99,
at `e4c67c9` and, in brackets, at `8cafd08` on other machines. Every step was acknowledged in full.

| Nodes | 5,000 per node | 7,000 | 9,000 | 11,000 | 13,000 | 15,000 | 17,000 |
|---|---|---|---|---|---|---|---|
| 6 | | | 62 (74) | 59 (87) | 64 (92) | 74 (114) | 97 (122) |
| 12 | | 83 (74) | 96 (83) | 104 (102) | 110 (121) | 152 (119) | |
| 24 | 89 (82) | 97 (105) | 107 (111) | 140 (172) | 139 (176) | | |
| 48 | 101 (111) | 134 (130) | 138 (187) | 263 (220) | | | |

Every size carries much more than before, but small clusters gained most. Under 100 ms the rate per node is 0.5 to 0.7 of that of
six nodes at 12, 0.4 at 24 and about 0.3 at 48. The target of 0.8 is missed.

| Packets per second on a node, over all steps | 6 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| Within the cell | 2,400 | 1,800 | 1,500 | 2,000 |
| With voters: the timeline, and transactions | 1,500 | 1,600 | 1,200 | 800 |
| With other nodes: transactions | 0 | 800 | 1,800 | 3,200 |
| With relays (2, 3, 6 and 12 of them) | 2,100 | 1,900 | 2,900 | 3,300 |
| All of a voter's | 7,400 | 6,900 | 10,000 | 7,100 |

Replication no longer grows. The 5% of transactions that span tenants do: each sends five messages per participant, which
share no packets among 43 nodes. They are also the slowest 5%, and wait for the slowest of four machines, so they set the p99.
The next things to try are to let `DecisionLogged` wait for another packet too, and to give the voters' cells less load.
Keepalives and idle timeline exchanges were not reduced.

### The growth workload

48 store machines and 20 to 24 client machines with relays, one run each, in order:

| Change | Result |
|---|---|
| None | Set-up never finished. The voters spent most of a core on handshakes that all timed out |
| P-256 keys; 256 relayed handshakes at a time, in order | Set-up took 33 s. Store machines 84% busy and client machines 80%; the largest tenants were refused; tunnels to busy nodes added handshakes |
| A relayed frame costs 1/4, not 1/16; later tunnels; prefaulted memory | Set-up took 22 s. 76% and 63% busy. 72,000 of 80,000 acknowledged. Three tenants were split within 5 s |
| `--admission-limit 65536`; no split below 16,000 operations a second | All 80,000 acknowledged, at a p99 of 174 to 208 ms. It rose to 760 as scans saturated the largest tenant's node |
| Split from 10,000; default admission; 90 s (`06f9302`) | 78,500 of 80,000, and 187,000 of 250,000 in the burst, at 93% busy. 242,000 calls failed. No false expiry |
| That with `--admission-limit 65536`, no burst, 40 s, one node killed | All acknowledged, no failed call. p50 112 ms, p99 332; 402 in the second of the kill. The longest commit took 5.0 s |

**Wrong guess:** that the first collapse was a matter of queueing alone. `rcgen` had chosen P-384 keys, and a profile showed
two thirds of the node's time in their arithmetic.

In the last run the median store machine was 71% busy and the busiest 86%. The store took 30 cores and at most 896 MiB on a
node, the clients 60 cores, and the relays 14. The p99 of 100 ms is missed, for three reasons:

- A node takes 1,900 table writes a second, but also 1,400 appends, 470 reads and 7,600 frames. Those keep it as busy as 9,000
  table writes do in the uniform workload, so the burst does not fit.
- A round of frames to 400 controllers takes 50 ms of the budget. A larger budget saturated the machines.
- The largest tenant must be split for its reads, which makes all its transactions distributed.

The default admission limit still refuses part of that tenant's load. Its least share is 128 table writes in flight,
less than one call for each of 300 sessions.

## Third attempt: where three nodes lose their time

`experiments/small-machines/measure.py` ran `brief.toml` with relays, on three sets of machines. "Old" is `982b9fe`, and
"new" is `8a3e611` with the changes below. The hosts were contended: the old build's p99 ranged from 45 to 81 ms, and
at 40,000 a second from 81 to 828. So most variants took turns by the second within one run, through the switches of
`variants.patch` beside the script, which applies to `982b9fe`. Such figures are marked *interleaved*, and are geometric
means of each second's percentile. They still vary by about a tenth. No run had a violation or a false expiry.

| Old build, 8,000 table writes a second | ms |
|---|---|
| A datagram's round trip between nodes, idle: p50, p99 | 2.4 to 3.8, mostly 3 to 8 |
| The same under the load | 2.2 to 4.4, 8 to 19 |
| From decoding a commit to the data plane, mean | 0.2 to 0.6 |
| From there to its reply, mean: two round trips, a sync of 0.9, and waits for rounds | 10 to 16 |
| Commit p50 at the client | 18 to 26 |
| Visible p50 less commit p50 | 2.5 to 3 |
| Visible p99 at a tenth of the load, on machines where the full load had 81 | 37 |

**Wrong guess: the four kinds of pacing add up to the tail.** They cost 4.5 ms at the median, but with those of the node
off, the p99 only went from 53 to 48 (interleaved). A trace of the scheduler showed two other causes:

- The whole machine stops for 4 to 15 ms, until a fixed instant in each 100 ms. On two nodes that happened in most periods.
  It looks like a CPU quota on the host, which a guest reaches at about 1.4 busy cores. The store takes 0.6 of those, and
  the tunnel and the disk's kernel threads most of the rest.
- Each thread waits for a core one to four times as long as it runs, and a commit passed through five threads.

| Change | Gain by itself | Kept |
|---|---|---|
| Rounds at most a round trip apart. A stamp is published by the next exchange, so a longer interval was paid twice | Commit p50 20.5 to 17.2, visible p99 51 to 47 (interleaved) | Yes |
| No ticks for requests that follow the round trip | Without relays, where they should matter: the same packets, and p99 91 to 93 (interleaved) | Yes, the ticks are gone |
| Client connections and relay links on the data thread | At 8,000, the node's mean commit 12.7 to 11.3 and the same p99. At 40,000, visible p50 39 to 31 and p99 214 to 145. One pair each | Yes, on two cores |
| Frames on that thread too | Visible p50 23.7, 21.8 to 20.2, 19.3; p99 52, 58 to 46, 43 | Yes, on two cores |
| Two threads for range reads, not four | At 40,000: p99 143, 122 to 94, 122 | Yes, one per core |
| One such thread | 81, 129 | No: one slow disk read would block all |
| No pacing of rounds at all | p99 47 to 44 on 3 nodes, but 79 to 92 on 12 (interleaved) | No |
| Votes and decisions do not wait for a round | p99 58 to 56, 48 to 47, and 47 to 45, with the same packets (interleaved) | No. It would remove `rounds.rs`, but was not run on a larger cluster |
| A fixed 3 to 6 ms for rounds, relay links and syncs | Up to half the packets and a third less CPU, the same p99, and up to 8 ms more at p50 | No |

These changed nothing beyond the noise: one exchange or one entry in flight, asking every timeline replica, a larger budget
of frames, slower heartbeat links, no merging in the relay, another threshold for the client's deferrals, a deferred
`DecisionLogged`, pacing the data thread or the log, applying every batch on the data thread, `SCHED_BATCH` or `SCHED_IDLE`
for background threads, short scheduler slices for the data thread, and Reno in place of BBR. Unpaced relay links were worse.

| Alternated on one set of machines | Old: visible p50; p99 | New |
|---|---|---|
| 8,000 a second, 60 s | 21.9, 21.4, 21.6; 48, 47, 45 | 18.7, 18.5, 19.7; 41, 41, 45 |
| The same for 20 s, half an hour earlier | 26.7, 26.6, 25.6; 74, 60, 60 | 24.5, 23.7, 21.2; 61, 62, 60 |
| 40,000 a second, 60 s | 33.7, 27.4, 38.1; 105, 81, 101 | 25.7, 27.9, 34.2; 74, 88, 90 |
| 120,000 offered for 10 s without retries, one run | 69,000 acknowledged | 84,000 |
| `small.toml` on loopback, 8 cores | 2.4, 2.4, 2.6; 4.8, 6.8, 5.0 | 2.1, 2.5, 2.7; 4.0, 8.6, 5.5 |

So the peak of 40,000 is met on these machines, narrowly: on a more contended set, the same design had 94 and 122. On 12
nodes at 132,000 a second, the seconds' p99 was 90 with the old build and 79 with the new design and one read thread.

One node's power was cut for 15 s under the new build. Every second acknowledged over 7,300 table writes, and no call
failed. The longest commit took 385 ms with relays and 647 without.

The p99 of 25 ms is missed. A transaction that spans tenants needs four and a half round trips in a row, on a network
whose own p99 is about 10 ms under this load, and latest reads of its tables wait for it. Without such transactions the
p99 was 39 instead of 51; without scans, downgrades or conditional transactions it was 47 to 54 (one run each). What
remains is fewer round trips and fewer syncs, not other waits.

## Fourth attempt: batching by pressure, the grid and direct connections

**Question for 12 machines.** On loopback, a quarter of the growth load on 0.58 of a core for each node has a p99 of 50 to 70 ms. There a packet costs
a few microseconds, and nothing throttles the cores. On 2-core machines, do the packets or the store's own work bind, does the batch policy
see the pressure, and how far are 3, 5 and 12 nodes from the skeleton on the same machines? One machine cannot show that.

Each figure is one run with direct connections and TLS, at `b4df17b7` or shortly after. The hosts were contended: a store machine lost 0.05 to 1.0 of
a core to its hypervisor, a client machine up to 3 of 8, and a datagram's round trip under load was 3 to 6 ms at the p50 and 14 to 50 at the p99.

| Run | Visible p50 / p99, ms | Skeleton on the same machines |
|---|---|---|
| A quarter of the growth load on 12 nodes | The seconds' p99 was 135 to 315 | 33 / 70 |
| Its burst of 3.125 | 60,000 of 62,500 writes a second, no failed call, and a p99 of up to 5.9 s, from queues at a few leaders | 39 / 90 |
| `brief.toml` on 3 nodes | 39 / 108 | Not run |

A store machine was 60% busy. The node took 0.6 of a core, of which 0.37 was its data thread. The tunnel took 0.3 for 5,400 packets and 8 MB a second,
and the kernel's disk threads 0.2. So a packet and a sync cost two to four times what they do on loopback.

**Second question for 12 machines.** The first run had a steady p99 of 155 to 260 ms on machines that were 60% busy, against the skeleton's 70.
Which of the policy's intervals, the transit hops and the hubs make that gap, and what does removing each cost in packets there?

On a second set of machines, the settings took turns every 4 s within one run. Figures are medians of the seconds. Rows of one block are comparable.

| Rounds / request ticks / replies, ms | Commit p50 | Visible p99 | Machine busy, % of a core | Packets a second |
|---|---|---|---|---|
| **12 nodes, 6 turns each** (the skeleton had 37 and 110) | | | | |
| 4 / 16 / 8, as before | 57 | 163 | 111 | 4,300 |
| 4 / 0 / 4 | 49 | 127 | 112 | 4,450 |
| That without hubs | 45 | 121 | 114 | 4,450 |
| That with the data thread at a nice value of -10 | 48 | 130 | 114 | 4,500 |
| 3 / 0 / 4, with both, and without transit | 41 | 128 | 125 | 5,800 |
| **12 nodes, 3 turns each** | | | | |
| 4 / 16 / 8 | 59 | 145 | 115 | 4,450 |
| 4 / 0 / 4 | 50 | 139 | 114 | 4,600 |
| 2 / 0 / 4 | 50 | 156 | 125 | 5,100 |
| 0 / 0 / 4 | 54 | 161 | 128 | 5,800 |
| 0 / 16 / 4 | 60 | 250 | 126 | 5,800 |
| **3 nodes, `brief.toml`, 3 turns each** (the skeleton had 14 and 38) | | | | |
| 4 / 16 / 8 | 33 | 85 | 96 | 3,600 |
| 4 / 0 / 4 | 23 | 65 | 107 | 3,800 |
| 2 / 0 / 4 | 18 | 49 | 121 | 4,800 |
| 0 / 0 / 2, at a nice value of -10 | 20 | 71 | 139 | 6,000 |

- **Request ticks cost 8 to 10 ms and saved 3% of the packets,** so they are gone.
- The best round was 2 ms where the data thread had work for 55% of the time, and 4 ms where it had for 70%. The pressure now follows that share too.
- **Wrong guess: that the rounds make most of the gap.** On 12 nodes shorter rounds gained nothing, since the hypervisor then took more.
  The p99 follows the stolen time, and the skeleton itself had 70 on one set of machines and 110 on the other.
- Hubs cost 4 ms on 12 nodes and saved nothing there. They stay, since they are meant for 48.

**Question for 48 machines.** `growth.toml` does not fit one machine, and its largest tenant and its links between 16 cells exist at no smaller size. With balancing by CPU time,
read replicas and the new failure detectors, does it hold through its burst, and what binds: a few leaders, the hubs, or every node's packets? The same build runs on 12 first.

| Run, at `587211ee` | Result |
|---|---|
| A quarter on 12 nodes | The seconds' p99 was 85 to 167 ms, with a median of 110. The burst was carried in full, at 0.8 to 1.9 s |
| `growth.toml` on 48 nodes | **It collapsed before the burst.** The slowest commit took 0.7 s in the warm-up, 5 s at its end and 25 s half a minute later. The history was not checked |

The three nodes of the largest tenant's partition saturated. Its six read replicas refused their snapshots, which the leader sent again every 5 s,
and its leadership rotated among the three. All other tenants' goodput fell with it.

**Second question for 48 machines.** Read replicas now come earlier and one at a time, a large partition counts in full in a cell of four, and a leader is no longer
demoted for its own work. Does the largest tenant's partition then stay below saturation? Local runs at a reduced rate cannot saturate it as these machines do.

At `7227069b`, on another set of 48 machines with 18 for the clients, with the burst moved to second 30 of 56 and a timeout of 10 s:

| Phase | Table writes a second | The seconds' visible p99 | Skeleton's p50 / p99 |
|---|---|---|---|
| The first 10 s, after 30 s of warm-up | All 80,000 | 1.7 to 5.8 s, falling | |
| The next 20 s | All 80,000 | 0.4 to 1.9 s, and once 4.6 | 45 / 158 ms |
| The burst of 250,000 | 107,000 to 205,000 | 312,000 calls failed, 2,200 of them as `indeterminate` | 57 / 180 ms |

The checker found no violation in 105 million operations, and no lease expired falsely. **The targets of 100 and 200 ms are missed, by the skeleton too.**

- The largest tenant still sets the p99. Its backlog from the first seconds took 45 s to drain, and its slowest commits then took 1.2 s against 0.3 for the others.
- Every gateway's commits took a mean of 100 ms, against 55 on 12 nodes at the same load for each node. A data thread ran for 45% of the time and waited for 37%.
- **Most of a node's CPU time does not follow its partitions' load.** `jovial top` attributes 3.7 of the store's 30 cores to requests. The rest is links, transit, frontiers (53 MB a second) and
  gateways. No profile was taken, so that split is unknown.
- A machine gives out at about 1.4 busy cores, of which the node gets 0.6. All 48 were there before the burst.

## Fifth attempt

[where-the-time-goes.md](where-the-time-goes.md) has the runs on 48 machines.

**Question for 12 machines.** One machine cannot cut a node's power or destroy its disk, and its faults meet spare cores. How long do commits stall on 2-core machines when a node is killed,
one is frozen, a zone is cut off, a node is rebuilt and one loses power, and does the history stay correct? The same machines then run `brief.toml` on 3 and on 5 nodes.

`quarter.toml` ran for 185 s on 12 nodes in three zones, with a timeout of 10 s. The first run, at `c42b0a49` with the changes of that entry, had no violation. But two reads timed out, and the longest commit took 2.3 s:
see [peer-detour-hides-loss.md](bugs/peer-detour-hides-loss.md). Its power loss came after the load had ended. The second ran at `94efc5b7` with that fix:

| Fault | The highest visible p99 of a second, ms: at the fault | At the return |
|---|---|---|
| None, in the first 20 s | 402, with a median of 220 | |
| A voter is killed for 10 s | 571 | 612, and above 350 for 10 s |
| A voter is frozen for 10 s | 621 | 325 |
| A zone is cut off for 10 s | 434 | 329 |
| A node is destroyed, and rebuilt empty after 40 s | 357 | 448 |
| A node loses its power and its sync marker for 5 s | 312 | 357 |

No call failed, no lease expired falsely, and the checker found no violation in 22 million operations. The longest commit took 1,116 ms, which misses the target of 1 s, and spanned several partitions.
The longest on one partition took 815. The faults did not run on 48 nodes, and the clients were never spread over 1,000 machines, since the targets were missed without either.

| `brief.toml` for 30 s, three runs | Visible p50 | Visible p99 |
|---|---|---|
| 3 nodes | 25, 18, 20 | 70, 38, 57 |
| 5 nodes | 38, 26, 29 | 99, 55, 57 |

On earlier machines the skeleton had 15 / 40 on 3 nodes, where the store had 41 / 137 while one of its machines lost 0.6 of a core.

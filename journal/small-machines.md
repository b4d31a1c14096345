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
Then a node has some 60 client connections and 47 peers, all dense enough to batch. That is not built.

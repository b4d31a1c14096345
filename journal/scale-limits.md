# What saturates first at 1,000 machines and 1 TB

The growth target is 50 store machines in a fleet of 1,000. This entry asks what the control layer
costs there, and what would break if all 1,000 were store nodes.

## Measured

The production control planes and links ran in virtual time (`control/tests/cluster.rs`), in a release
build, with no partitions behind them. Messages were counted at their encoded size, and CPU is thread
time inside the state machines, so system calls and TLS come on top. One run each, on a shared 32-vCPU
machine. The catalog's leader is also a timeline replica, which accounts for most of its messages.

| Idle, per second | 5 nodes | 48 nodes | 1,000 nodes |
|---|---|---|---|
| Messages that the catalog's leader sends | 113 | 414 | 7,078 |
| Bytes that it sends | 2.9 kB | 14 kB | 261 kB |
| CPU of the authority's leader | 0.7 ms | 0.9 ms | 36 ms |
| CPU of the catalog's leader | 0.7 ms | 5.9 ms | 217 ms |
| The whole topology, encoded | 230 B | 2.1 kB | 63 kB |
| Extra bytes to create one collection | 0.4 kB | 3.1 kB | 62 kB |
| Extra bytes to drain one node | 7 kB | 48 kB | 13 MB |

| Catalog with 150,000 collections | |
|---|---|
| Creating 15,000, CPU on the leader's node (catalog and one view) | 47 ms |
| Snapshot | 5.3 MB; 26 ms to encode, 189 ms to apply |

Two costs followed size instead of change, and were fixed:

- Each change of placement sent the whole topology to every node: 63 MB at 1,000 nodes, computed from
  the size above, and a drain makes several changes. Deltas now carry only the changed groups. The table
  is from after this fix. Its 13 MB are the list of nodes, which is still sent whole when a node changes.
- The catalog's leader recomputed the leader hints of all groups for each node's request, which is
  quadratic. It now does so four times a second. The table is from before this fix.

## The order in which things saturate

These are calculations from the figures above, for 2-core machines with 44 MiB/s per connection.

| | At 50 store nodes | At 1,000 store nodes |
|---|---|---|
| 1. The timeline's 5 replicas | Pacing adds up to 9 ms per exchange, and a commit needs two | Up to 199 ms per exchange |
| 2. Catalog snapshots after a restart of the whole store | 265 MB from one node: 6 s | 5.3 GB: 2 minutes |
| 3. A change to the list of nodes | 48 kB | 13 MB: 0.3 s |
| 4. Reports and the balancer's rounds | Under 1% of a core | At most 22% of a core |
| 5. Renewals | 1,350 a second for 2,700 processes, in at most 50 entries | The same: they follow clients, not nodes |

Among these, the timeline is the limit. A 100 ms p99 leaves room for about 25 ms of pacing per exchange, or some 130
nodes. Beyond that, exchanges would have to be combined
by a tree of relays, one per rack, which costs a round trip and keeps the order. That is not built.

Measurements on 2-core machines ([small-machines.md](small-machines.md)) put two limits before all of these, since
they already bind at 48 nodes:

| | At 48 store nodes, measured | At 1,000, calculated |
|---|---|---|
| Frontier frames: a controller hears from every node | 7,600 a second from each node, for 400 controllers at 50 ms | The same on each node, but 20,000 a second at each controller |
| Transactions across cells | 3,200 packets a second on each node, and they set the p99 | The same packets, since none are shared already. Keepalives on links to all nodes add some 10,000 a second |

With relays, a node's client packets are bounded by `--relay-packet-rate`, up to 60 relays for two cores. Beyond that each
link still writes every 40 ms, so 1,000 client machines must share relays.

Commits go on while a node waits for its catalog snapshot only if they need nothing from it; creates,
drops and moves wait. Saving the view on each node's disk would remove item 2.

## 1 TB

The control layer has no state that grows with the data. What grows is repair time. 1 TB in 192
partitions is 5.2 GB each, and a node has 12 replicas, or 63 GB. A dead node's replicas are rebuilt from
the two other nodes of its [cell](placement.md), each at the default 64 MiB/s, which takes about 8 minutes
after the 60 s delay. Independent placement took 2, with 12 sources. On 5 nodes the same data is 600 GB per node, 4 survivors share
the work, and it takes about an hour. So small clusters with much data are exposed for longest.

## With the grid and hubs, in release 0.6.0

Gateways, mirrors, the grid and hubs have replaced the pacing and the relays above. These are calculations from the [profile of 48 nodes](where-the-time-goes.md), for the same load on each node
and machines of 2 cores. Such a machine can afford about 10,000 packets a second each way, and a node writes each busy link about 170 times a second. Nothing above 48 nodes was measured.

| In order | At 48 nodes, measured | At 1,000 | Saturates at about |
|---|---|---|---|
| 1. The largest tenant's partition | 11% of the load. It waits for credits in the burst, even on 4 cores | 21 times as much, if its share stays | 48 nodes. Beyond, it must be split, and its transactions then span partitions |
| 2. The links of a column, which carry requests and mirrored frontiers | 15 links, and 6,300 packets a second in all | 332 links, and 56,000 packets | 110 nodes |
| 3. The five hubs | 9 members each, and 8,800 packets a second, of which they cause about 1,500 | 200 members, and 34,000 packets | 300 nodes |
| 4. Mirroring, since a node's controllers watch nearly every partition | 45 millicores | 940 | 300 nodes, where it takes the room of a burst |
| 5. The catalog | See above | 22% of a core, and 2 minutes of snapshots | Over 1,000 |

Item 2 follows from three fixed columns. A grid with 32 columns of 32 nodes would have about 62 links for each node, and needs longer rounds too. Item 3 needs a second level of hubs, which adds two hops.
Item 4 goes away only if the controllers that watch the same tenants share gateways. None of these is built.

At 1 TB, 48 nodes have 70 GB each, against 0.5 in the measured runs, whose reads all came from memory. A node's 470 reads a second, and 1,300 in the burst, would then mostly go to the disk, for each
file that has their range. That was not measured, and probably binds before the repair time above. On 1,000 nodes the same data is 3 GB each, and fits their memory.

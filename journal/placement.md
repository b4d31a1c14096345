# Placement in cells

## Problem

A node has 12 replicas. With the peers of each partition chosen independently, it replicated with up to 24
other nodes in a large cluster, and with 2 in a cluster of three. Messages to one peer share a packet, so
the packets per write grew with the cluster, and on 2-core machines packets are the limit.

## Options

| Option | Peers of a node | Sources for rebuilding a node | |
|---|---|---|---|
| Independent placement | Up to 24 | Up to 12 | What there was |
| Overlapping copysets, such as a ring | 4 | 4 | Not built: an inserted node changes its neighbours' sets, and zones constrain the order |
| Disjoint cells of 5 or 6 | 4 or 5 | 4 or 5 | Not built: twice the packets of three |
| Disjoint cells of 3 (chosen) | 2, or up to 4 in a cell with leftover nodes | 2 | |

Repair has a sixth of the sources. But a second failure costs a quorum only if it hits one of 2 nodes, not
one of up to 24, so the expected exposure is no worse. The other price is that a failed node's leaderships
go to two nodes, which each lead half as much again.

## No stored cells

A cell in the topology would have changed a stored format, and needed rules for keeping it consistent with
the replicas. The balancer derives cells instead: the most common replica sets that are disjoint, then new
triples from the free nodes, and then the leftovers join the cell that they share most with. A new catalog
leader derives the same cells from the same placement. A partition that was between two cells ends in the
one that has most of its replicas.

Replacing all three replicas in one target would need no memory either. It was rejected because the group's
leader may then remove a voter of one zone while it promotes one of another.

Replicas copied after each change, in `copy_few_replicas_when_one_node_joins_or_dies` (12 nodes in three
zones at the start, 144 replicas):

| Change | Join | Join | Join, which completes a cell | Death | Death | Join | Join, which completes a cell |
|---|---|---|---|---|---|---|---|
| Copied | 5 | 5 | 38 | 14 | 34 | 10 | 49 |
| Most peers of a node | 3 | 3 | 2 | 4 | 3 | 3 | 2 |

**Wrong guess:** that a new cell costs its 36 replicas. Its members were leftovers of other cells, which must
replace them there too.

## The gain by itself

Six 2-core machines, direct connections, one run each on different machines, at 4,000 table writes a second
per node:

| | Packets per second between a node and the others | Commit-to-visible p99 over three rates |
|---|---|---|
| Independent placement | 8,200 to 8,500 | 136 ms |
| Cells | 6,100 to 7,100 | 128 ms |

That is within the noise between machines, as expected at six nodes. At 12 and 24 nodes the packets within a
cell stayed at 2,500 to 3,400 a second. Independent placement was not run again at those sizes. Its earlier
runs had a p99 of 150 to 158 ms at 5,000 per node, and cells had 75 to 150 in each second at 4,000.

**Wrong guess:** that cells would make scaling linear. [small-machines.md](small-machines.md) has what still
grows.

# The grid and the timeline's hubs

Every node exchanged messages with every other, and with all five replicas of the timeline, so few messages shared a packet.

| Decision | Reason |
|---|---|
| Both directions take the same intermediate node | Both ends then ping the links whose losses concern them |
| A path with a fault falls back to the direct link | Detours, congestion and their fixes apply unchanged. A detour within a path would take three hops |
| Cells are derived from the placement | A stored copy could disagree with it |
| No grid below four cells | Reasoned, not measured: it saves at most four links, and adds a hop |
| A hub makes an ordinary request, with all replicas as recipients | It reuses the choice of a majority and the hedging. An exchange of every change among all replicas would take about 20 messages instead of 14 |

## Measurements

An eighth of `growth.toml` without its burst, with all nodes on 6 shared cores and TLS, for 7 s. Each row is one run on a busy machine. Connections are
those to other nodes in both planes, and a busy one sends over 20 packets a second. They and the packets are the median node's.

| Nodes | Variant | Millicores in all | Connections; busy | Packets to nodes per second | Visible p50 / p99, ms | Failed calls |
|---|---|---|---|---|---|---|
| 6 | Direct | 2,476 | 13; 9 | 2,924 | 16 / 60 | 0 |
| 24 | Direct | 5,391 | 36; 23 | 2,240 | 58 / 188 | 0 |
| 24 | Grid | 5,238 | 16; 9 | 1,758 | 61 / 132 | 0 |
| 24 | Grid and hubs | 4,772 | 17; 9 | 2,129 | 45 / 86 | 0 |
| 48 | Direct | 5,909 | 69; 20 | 1,479 | 1,023 / 8,145 | 18 |
| 48 | Grid | 5,195 | 64; 17 | 1,126 | 1,419 / failed | 299 |
| 48 | Grid and hubs | 3,854 | 109; 17 | 1,270 | 1,738 / failed | 989 |

24 nodes cost 1.9 times as much as 6, and the target is 1.5. No run had a violation.

At 48 nodes every variant was starved of CPU, each to a different degree, and **the grid did worse than direct links**. Its connections show that the nodes fell
back to direct links. A likely cause is that a link which is suspected for load reports a loss on every path through it, and starts handshakes. That is not verified.

Not measured: `brief.toml`, zones, separate machines, and whether the relay still wins anywhere. Connections outside the grid are never closed, and a client's
two connections for leases often go to other nodes than its three for calls.

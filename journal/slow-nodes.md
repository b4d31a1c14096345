# A slow or starved node gives up its leaderships

## Problem

With 20 busy loops on one node's core, the p99 was 1.5 s for as long as they ran. The failure detector adapts to such a node, and its
smoothed round trip came from the newest message of each batch, which has not waited. The rules for slow links had three margins from 125 to 500 ms,
for each group, so a leader at 240 ms stayed too.

## Design

One verdict for each node and plane, which [replication.md](../docs/replication.md#slow-nodes) describes. It replaces the three margins, the
detection of a rising round trip, the delay of a return and the round trips in heartbeat responses. The sample is the oldest message of a batch.

## What failed

| Version | Result | Change |
|---|---|---|
| The whole delay counts | A leader whose appends fill links of 2 MB/s was deposed, as in an [earlier bug](bugs/leader-flaps-under-own-load.md) | A link that has run out of credit is excused 250 ms |
| Any newly slow peer extends a probation to 64 s | Of two nodes that became distant together, one got nothing back | Only if the node's own excess has just ended |
| Any wait for the node's thread counts | On 48 machines of 2 cores under overload, 27 nodes were demoted 60 times, at delays of 40 to 760 ms against 3 to 190. The hottest partition changed its leader 18 times | A data thread that runs for 15% of the time is excused twice its longest recent round |

The last change has a unit test, and was not run on those machines. It also excuses a node beside four busy loops, which gets 20% of a core.

That run logged 3,400 detours too. A node that resumes answers pings on all paths at once, and only the direct pong is deferrable, so the detour always won.
A detour must now stay ahead for 60 ms, which delays a real one by one ping. Its effect on that count was not measured.

## Measured

In the simulator's `failover` profile, with three nodes, the node was never replaced before. It now is after at most 350 ms, and 1.1 s between zones.

On real processes, in one run on a busy machine (8,000 writes a second, data in memory, 20 busy loops for 8 s), the p99 of commit to visible was 812 and 736 ms in
the first two seconds, and then 45 to 54, against 38 before the loops. The longest commit took 1.9 s.

**The target of 100 ms in the worst second is missed,** also in the simulator, at 150 to 180 ms. It allows slow commits for 10 ms, and the first silence of a starved
node looks like a checkpoint. A timeout that does not adapt to one peer's stalls would catch it, at the price of an election for each such stall. That was not tried.

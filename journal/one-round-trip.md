# A commit in one round trip between zones

## Problem

Release 0.3.0 won on loopback and lost on a network. With zones 22 ms apart its median commit took 85 ms and an append
186, where etcd took 31 to 60. A commit crossed zones six times (to the leader, for the floor, for replication, and
back), and about twelve pacing mechanisms, each tuned on one machine, added waits that grew with the round trip.

The roofline is one round trip: a write must reach a second zone and its acknowledgement must come back.

## What was built

Gateways, witnessed requests, publication by reports, commits that followers complete, release by votes on any node,
and mirrors. `docs/architecture.md` describes them. These points differ from the first design, or were left open by it:

| Decision | Alternative | Why |
|---|---|---|
| A report counts if it covers the gateway's batch *or* the leader's own batch from the request's arrival | Relay gateways' batch numbers between replicas | A lost report then needs no protocol of its own: the leader asks for itself after two round trips |
| A report lists only the batches that concern its receiver | Every origin's number in every packet | Constant size, about 60 bytes |
| Two regimes, split at a 5 ms round trip | Always ask all replicas and keep reporting | Counted for one commit on five nodes, that is about 28 messages against 14 in 0.3.0. Near replicas pay for packets, distant ones for round trips |
| A latest read's floor leaves out what the leader stamped after the request arrived | The node's highest value | That value is the stamp of an entry in flight, so the read would wait a round trip for it |
| The lowest partition takes the floor | The part that the client puts first, so that a gateway never leads it | Two sends with different orders could commit with no floor at all. The model's author found this by reading. A gateway that leads the lowest part pays what it pays for one partition |
| A part with a precondition takes a floor too | Only one part | Its stamp must be above the read timestamp, which its node may not have heard yet |
| A mirror takes a partition's whole state from one replica, and changes replicas by a snapshot | Merge announcements from all replicas, with departure versions | The table list and the uppers then come from one applied state, so there is no rule to get wrong. With three nodes no announcement crosses a link. The cost: a stuck feed is noticed after 700 ms, unless its node is suspected sooner |
| A frontier's version is the closed timestamp | The log index | A forced recovery lowers the index, and a subscriber would skip source uppers |
| The gateway still sends the decision | Each leader decides from the votes | Both reach the leader at `3d`, and the gateway's path already collects the acknowledgements that settle a commit |
| A gateway forwards once and never retries | Retry at the gateway | Every answer keeps its meaning, and a client's retry to a near gateway costs almost nothing |

## What each step gained

Separate 8-core machines in three zones 22 ms apart, `brief.toml` with no read-then-write. The steps ran in different
sittings, for 10 to 60 s, and the hosts' noise moves a median by about 3 ms.

| Step | Commit p50 / p99, ms | Visible p50 / p99 |
|---|---|---|
| Release 0.3.0 | 85 / 130 | 95 / 156 |
| Gateways, witnessed requests, publication by reports and mirrors | 54 / 70 | 58 / 79 |
| Commits that followers complete | 32 / 59 | 41 / 61 |
| The link scheduler and deferred appends | 28 to 33 / 55 to 61 | 39 to 42 / 57 to 62 |

The four parts of the first step were built together, so their own gains are not known. The scheduler saves CPU, not time:
see [write-scheduling.md](write-scheduling.md). A third of the commits enter at their leader, so the median is the 75th
percentile of the others.

## What failed afterwards

| Fault | Cause | Fix |
|---|---|---|
| Commits stalled for 2.3 s when a gateway resumed after a freeze of 20 s, but not after 10 s | It forwarded requests on connections that its peers had closed, and waited for the reply timeout | The loss of a connection answers them at once. The stall is 0.36 s |
| A client lost the store when all its nodes were replaced within seconds | Gateways hide the other nodes. A leaving node redirected clients, but not their commits on several partitions | It redirects those too |
| A latest read returned a table just after its drop, in 2 of 150,000 seeds | The drop shared an entry with a commit, so no timestamp above it was closed | A drop takes a stamp |
| A `Freshest` read returned a dropped table, from a replaced leader | That read confirms nothing, which is its purpose | Documented. The checker allows it only below the table's last timestamp |
| With two zones cut off from each other, some commits wait for the whole cut | Not traced. Probably a gateway cannot reach a leader, or a coordinator one of its participants | None yet |

## The gateway that leads its partition

It pays a second round trip, for the reports, and sets the p99. Three ideas to save it, none built:

- **Stamp at once, and let followers check the stamp.** A follower whose value is above the stamp would have to turn the
  entry into a no-op, and replicas must agree on that without a second round.
- **Treat the timeline as a participant,** and commit at the higher of the stamp and the floor. The floor is in no log, so
  recovery could not find the timestamp that was acknowledged.
- **Enter at another zone.** The client's own zone then learns of the commit at `4d`, which is the same.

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

It pays a second round trip, for the reports, and sets the p99. The first three ideas to save it were not built:

- **Stamp at once, and let followers check the stamp.** A follower whose value is above the stamp would have to turn the
  entry into a no-op, and replicas must agree on that without a second round.
- **Treat the timeline as a participant,** and commit at the higher of the stamp and the floor. The floor is in no log, so
  recovery could not find the timestamp that was acknowledged.
- **Enter at another zone.** The client's own zone then learns of the commit at `4d`, which is the same.

### Witnesses

They were first withheld. With them, one seed of the simulator's
`commit_on_slow_networks_with_short_timeouts_and_low_limits` waited 5.9 s for a commit, against a limit of 5 s, and 2.0 s without witnesses. There a node's links became narrow just after
another's, and it stayed a leader for 5.8 s. With [the faster replacement of such a leader](slow-nodes.md), the test passes unchanged.

A fourth idea was to stamp at once and validate the stamp against the floor in the followers' acknowledgements. It fails under load. A follower hears of the request half a round trip
after the stamp, and its value has moved on by as much, so every stamp would be too low. Stamping ahead only moves all values ahead. The timestamp has to be chosen in another zone, and
logged there, so that recovery finds the one that was acknowledged. The `witnesses` model loses an acknowledged timestamp without that.

A transaction on two partitions already does this. So the client adds an empty part, a *witness*, on a partition that another zone leads. The store has one new rule: the attempt may name the participant that takes
the floor. The objection to a client's choice above no longer holds, since the digest in a transaction's id covers it.

| Alternative | Why not |
|---|---|
| The first part takes the floor | That was the prototype. Clients do not sort their parts, so during a rolling upgrade an old leader of the first part and a new leader of the lowest would both skip the floor. Found by reading |
| The gateway adds the witness | Two sends of one attempt could get different participants, and so two commit timestamps |
| Followers refuse an entry with a low stamp | The leader could not tell after a restart whether a failed follower had accepted it |
| A value is published only once every leader has it | Any failure would stall all partitions until the failed node's were fenced |
| The gateway aborts without its witness's vote | It would end the coupling below. Every other coordinator would then have to wait for the logged decision. Not built |

`brief.toml` on 3 nodes with TLS, in zones 20 ms apart, on an idle 32-core machine. Each range is of three runs of 12 s, which alternated. The runs with witnesses also have the
[answers to merged advances](advances.md#the-latency-of-an-advance).

| Round trips | Without witnesses | With them |
|---|---|---|
| Commit p50 | 1.19-1.20 | 1.17-1.18 |
| Commit p99 (target 1.5) | 2.27-2.29 | **1.41-1.43** |
| Visible p99 (target 2) | 2.31-2.33 | 2.19-2.20 |
| Rows at a listener, p50 / p99 | 1.70 / 3.33 | 1.79 / 2.85 |
| Latest read p99 | 1.77-1.85 | 2.29-2.30 |
| Store cores | 5.55-5.63 | 5.76-5.81 |

The product's version, by itself, in three alternated runs of 8 s, in milliseconds:

| | Without witnesses | With them |
|---|---|---|
| Commit p99 | 47.2, 44.4, 44.4 | 27.9, 27.3, 27.7 |
| Longest commit | 65, 48, 51 | 160, 164, 159 |
| Visible p99 | 47.6, 44.7, 44.7 | 43.0, 42.5, 42.7 |
| Latest read p99 | 37.7, 33.9, 34.3 | 45.7, 44.5, 45.0 |
| Append with rows, p99 | 57.7, 54.6, 54.9 | 56.0, 54.4, 55.5 |

The longest commit was not traced. It is probably one read-then-write transaction of that seed, which meets an undecided write and then takes a lock.

On 12 shared cores, witnesses alone took the commit p99 from 2.88 to 2.31, and the visible p99 from 2.92 to 2.62, in one run each.

**The visible p99 misses its target.** By calculation, a witnessed commit holds back its tables at the witness's leader until that has applied its vote, 1.5 round trips after the request. A commit on the same table that was
stamped just after it then takes two. Reads of those tables wait for the decision, which is their regression. Read-then-write transactions take no witness, and are 2% of the load.

With the busiest node frozen for 4 s of 10, in six runs each, in milliseconds:

| | Without witnesses | With them |
|---|---|---|
| Longest commit during the freeze | 343-364 | 343-361 |
| p99 of other zones' commits on other leaders, during it | 46-49 | 89-103 |
| Bystander p99 | 154-159 | 153-170 |
| Longest commit after the return | 164-280 | 167-231 |

Commits whose witness was on the frozen node wait for its failover, until their clients suspect it. Before the faster failure detectors of the store and the client, the second row was 170, and two runs of three
had a commit of 1 s after the return, and a p99 of 570 for latest reads. That cause was not found. A witness's leader must now also have answered its recent pings promptly.

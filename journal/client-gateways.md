# Which node a client asks

[gateway-suspicion.md](gateway-suspicion.md) has since replaced the measure of distance and the rules for leaving a gateway.

## Problem

Once any node forwards requests, the client's choice decides the latency. A follower in the client's zone completes
a commit in one round trip between zones. A leader in another zone needs three: the client's own, the floor, and
replication. A client of 0.3.0 also connected to every leader and subscribed on every replica, so its connections grew with
the cluster. It had no notion of distance, and must get one without configuration.

## Choice

- **Ranking.** Nodes are sorted into tiers by their minimum of 16 pings, and within a tier by a hash of the client's
  random seed and the node. The gateways are the first three that work. That one rule spreads clients, gives a new node its
  share, and returns clients to a node that recovers. An unmeasured node counts as the nearest of its zone. In the unit test a
  client finds three nodes of its zone among 1,000 in at most 7 handshakes.
- **Start.** A client asks three seeds at once, then tries five nodes, one of each zone first. `connect` waits for them for one round
  trip of the nearest node so far, because a node that takes longer is not much nearer.
- **Each send** goes to the nearest tier, and within it by the node's role in the partition. A read that needs no floor goes to the
  leader at any distance: a gateway could only add a hop. That must change when followers serve reads.
- **Leaving a gateway.** A ping shows that a node runs, and a read of the timeline that it reaches its peers. A pending call moves only after a
  standby has passed the test that its gateway failed, so load that slows every node repeats nothing. The old send stays
  open, and no gateway has two, so an attempt has at most three copies in flight.
- **No leader.** One call retries for all that wait for the same partitions. It replaces the probes, and is a real request.

## Measurements

`small.toml` with 3 sessions, 3 controllers and no read-then-write, on a machine with a load average of 60 to 130 on 32 vCPUs. Each
choice was switched off in one binary, and the variants alternated three times. At a round trip of 20 ms the machine's own delays were as large
as the network's, so the runs were repeated at 100 ms. The cells are the commit's median in round trips, for the three runs.

| Nodes | Round trip | To the leader, if it is a gateway | To the nearest | And by role |
|---|---|---|---|---|
| 3, in zones | 100 ms | 3.15, 3.05, 3.03 | 5.33, 1.20, 1.12 | 1.20, 1.18, 1.10 |
| 5, in zones | 100 ms | 2.32, 2.12, 2.03 | 3.55, 1.19, 1.14 | 1.28, 1.25, 1.13 |
| 3, flat | 100 ms | 3.45, 3.09, 3.04 | 3.22, 2.18, 2.12 | 2.06, 2.06, 2.04 |
| 5, flat | 100 ms | 3.56, 3.03, 3.03 | 3.22, 3.06, 3.03 | 2.63, 2.58, 2.60 |
| 3, in zones | 20 ms | 5.8, 3.7, 3.7 | 3.6, 2.2, 2.4 | 5.8, 1.8, 2.0 |
| 5, in zones | 20 ms | 5.5, 3.6, 3.4 | 5.1, 3.5, 2.8 | 7.7, 2.8, 2.1 |
| 3, flat | 20 ms | 7.2, 3.8, 3.9 | 5.1, 3.6, 3.1 | 6.6, 3.1, 2.7 |
| 5, flat | 20 ms | 8.2, 4.3, 4.4 | 5.9, 5.9, 4.6 | 3.1, 4.0, 3.4 |

Distance gains two round trips in zones. The role gains nothing there, and in a flat network it gains one at the p99 of 3 nodes (2.2 to 2.3
against 3.2 and more) and half of one at the median of 5. Sending historical reads to the leader halves them in a flat network, from 2.0 to 1.0.

| Change | With | Without |
|---|---|---|
| One retry for all, while a node is frozen for 4 s at 6,000 table writes a second: rejected sends | 637, 509, 497 | 1,471, 700, 656 |
| Empty appends wait behind an unanswered one: their median at 100 ms, in ms | 169, 164, 184 | 152, 123, 126 |
| The same: the clients' cores, with 200 appends a second from each worker | 0.33, 0.33, 0.33 | 0.31, 0.36, 0.33 |

The last gain is below this machine's noise. The wait was kept because it bounds a worker's packets when the store is slow, which is what
broke small machines in [small-machines.md](small-machines.md). It needs a measurement on such machines.

In one run with a frozen node, the session in its zone left it after 116 ms, and no call failed.

## Read-then-write

On real machines in zones a latest read took two round trips, and a read-then-write was visible after four. Its first read
now takes no floor, since the precondition validates it. This was rejected at first, because `plan` can now see a snapshot that lacks an
acknowledged commit: the benchmark's own plan recorded it as a latest read, and the session's expiry of idempotency keys took its timestamp for the present and failed its test. Both were changed. Two rules limit that. A snapshot below the client's own last
commit to a target is discarded, and a plan that sends no precondition runs again on a latest read. The price is a second read and a second
call for a plan that writes nothing. Requiring the client's last commit to *any* table would have discarded nearly every snapshot of a busy session.

Every transaction was a read-then-write, at 150 table writes a second, on 3 nodes at 100 ms. The runs alternated, with binaries a few commits apart.

| In round trips | Latest read first | Recent read first |
|---|---|---|
| Zones: median until acknowledged | 3.2, 3.1, 4.3 | 2.0, 3.2, 2.4 |
| Zones: p99 | 4.2, 5.8, 8.2 | 5.2, 7.8, 5.5 |
| Flat: median | 4.6, 4.6, 6.2 | 3.0, 3.9, 3.2 |
| Flat: p99 | 9.4, 9.3, 13.0 | 7.6, 10.2, 6.9 |

The p99 in zones did not improve. A discarded snapshot or a conflict costs a round trip more than before, which is the likely cause.

## Not built, and wrong guesses

| Idea | Why not |
|---|---|
| Hold every empty append for 50 ms | A caller that advances 100 sources in turn would need 5 s |
| Tell a periodic writer from an awaited one by its interval | The same caller looks periodic for each source |
| Send the part that a gateway does not lead first | Built and removed. The lowest partition now takes the floor, so the client avoids that partition's leader instead |
| A page says that its source is dropped | A latest read of a source needs a `Describe` for that. It now runs beside the whole read, not only the page, which hides it without a change to the protocol. Not measured |
| Call a gateway cut off at its first failed check | Every election of the authority would make all clients open connections to other nodes. It takes 1 s of failures, and meanwhile each call tries the next gateway by itself |

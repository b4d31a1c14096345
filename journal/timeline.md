# The timeline

## Problem

Every mutation needs a timestamp above everything that was acknowledged before it, on any partition,
whatever the clocks do. A timestamp leader would stall every commit for its failover. The timeline is
a max-register on 3 or 5 nodes instead, and each commit waits for it twice: to read the floor, and to
publish. So its messages are on the hottest path in the store.

## One exchange, no state per exchange

The first sketch had two operations, each with a table of replies. Two observations removed both:

- A reply to exchange `n` was produced after every earlier exchange began, so it counts for all of
  them. The client keeps one number per replica, and the completed exchange is their majority value.
  A lost message needs no retry if a later one arrives.
- A publish returns the replica's value anyway, so one message does both jobs. `published` is the
  majority value of the replies, which often shows another node's publish for free.

## Whom to ask

These are requests per exchange, counted in `timeline/tests.rs`. They were not timed separately.

| Option | 3 replicas | 5 replicas | Cost of a paused replica |
|---|---|---|---|
| Every replica | 2 | 4 | None |
| A fixed majority, then the rest after a timeout | 1 | 2 | One timeout per exchange |
| The quickest majority, hedged (chosen) | 1 | 2 | One hedge, of 1 ms or three round trips |

The local replica is called directly. A replica's rank is the larger of its round-trip time and the age
of its oldest unanswered request, so a paused one drops out after one exchange, with no failure
detector. Every 200 ms one exchange goes to all replicas, to sample their clocks and round trips.

The client writes each reply's value back to its local replica. With 3 replicas that puts the floor on
a majority at once, so a latest read needs one round trip instead of two.

**Wrong guess.** The round-trip average started at zero. A replica that had answered once therefore
looked four times quicker than one in steady use, and the client switched to it even when it was
paused. The first sample now initializes the average.

## Pacing

A node starts an exchange in every poll that has a request, which is right for 5 nodes and wrong for
48. The growth target has about 100,000 commits, appends and reads a second. With little batching on
each of 48 nodes, that is two exchanges each, to 3 of 5 replicas: 120,000 requests a second on each
replica's data thread, on a 2-core machine. This is a calculation, not a measurement.

| Option | Why not |
|---|---|
| At most two exchanges in flight | Adds up to half a round trip to every commit, also in a small cluster |
| Dedicated timeline nodes | A second kind of node to operate |
| More replicas | A majority grows with them, so each one's share never falls below a half |
| An interval that grows with each node beyond the replicas (chosen) | Costs nothing at 5 nodes, and latency in large clusters |

A replica then gets the same number of requests at any size. **Wrong guess:** the first interval, 30 µs
per node, assumed that a replica can serve 20,000 a second. On 48 real 2-core machines it served about
3,000, so the interval is 200 µs. [scale-limits.md](scale-limits.md) has what this means at 1,000 nodes.

## Restarts

A restarted replica answers with the ceiling as an estimate. Recovering the exact value from the other
replicas would avoid the jump, and is unsafe:

1. A publisher gets R's acknowledgement of `v`. Its message to B is still in flight.
2. R restarts, and reads a value below `v` from B and C.
3. B acknowledges `v`, so it is published, on R and B.
4. A read from R and C misses `v`.

So the estimate stays, unless the [timestamp marker](initial-timestamp.md) gives a closer bound. Three details keep it cheap:

- The estimate is `ceiling - 1`, which can be published at once. The ceiling itself would have to wait
  for the authority.
- An estimate at or below the reader's floor counts as exact. A reader that accepts an estimate also
  publishes it. Without that, the test showed each other node waiting out its own 300 ms timeout.
- A replica is silent until it has read the ceiling, and the authority raises the ceiling only after a
  majority has answered. After a restart of the whole store a majority thus has the same estimate, and
  the timeline jumps once, when the clocks have reached it. A new cluster waits up to 1 s for all replicas, so that none
  starts with an estimate.

`jovial node safe-to-stop` counts a replica with an estimate as unhealthy, so a rolling reboot causes
no wait.

## The clock

The clock is the highest reading that a majority of replicas has reached. With every replica heard,
that is the median; with only a majority heard, it is their minimum. A mean, or the median of those who
answered, would let one clock that is an hour ahead drag the timeline along when another node is down,
and the timeline cannot come back.

The authority grants no lease before it has this clock, because an expiry never decreases: one lease
granted from a clock an hour ahead could not be fenced for an hour.

## Verification

`read_every_published_value_under_faults` runs 90 seeds with lost and delayed messages, restarts,
stepped clocks and changes of generation, and checks each read against everything published before it.
`control/tests` replaces all three nodes of a cluster and asserts no stall of 250 ms and no jump.

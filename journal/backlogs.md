# Backlogs, and latency that no limit removes

This continues [flow control with credits](flow-control.md).

## Problem

On 48 machines of 2 cores, calls failed for most of a minute after a cut or a restart, and 235,000 failed in the burst of `growth.toml`. In that burst the second
largest tenant got 773 of its 13,750 table writes a second, and the fifth largest 401 of 5,500, which is far below their steady rates. Reads were all served meanwhile.
Three nodes on one core showed the slow recovery from 75% of their peak on.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The base latency was the lowest one seen | On a busy machine that is a quarter of the typical latency, so the target was below what an unloaded write took. Over 20 leaders were saturated. The least grant, at 16 gateways and 445 ms, is 575 table writes a second for one tenant | It is a mean of lower quartiles, and a steady rate may take 1.5 times the target |
| The leader took a limit for unused while writes waited for it | One tenant gets half of the limit, and half of that is on the links. So each reduction halved the limit whatever the excess, and reads never gave way | A limit is in use up to four times the demand, and shrinks from its own value |
| The usual latency of other tenants only fell while a dominant tenant was present | It converged to the low envelope of the noise, after which most intervals exceeded twice that | It is an unbiased mean while the work is harmless |
| Any slow interval counted against the largest work | In a model with capacity to spare, a steady tenant waited for up to 280 ms and its scans for 640 | Work is limited only above 1.5 times its usual rate. The model has no wait |
| Scans never gave way to a leader's own writes | A tenant whose commits got 6% of their rate scanned 64 MB a second | They share the rate of reads |
| A client refused a call that would wait for 1 s | Callers retry at random, so the backlog of an outage competed with new calls, and failures thinned out geometrically | Calls wait, oldest first. Once one has used half of its timeout, the backlog gets only spare credits |
| Nothing bounded the first wave after an outage | Leaders had a cost of 8,000 to 12,000 in flight before their first latency. Rounds then took over the election timeout, and each new leader was flooded in turn | Slow start at each gateway |
| The busiest node judged itself slow | Its delays were 2.3 to 3.7 times those of peers that had 33 to 466 ms themselves. Its own read and merge threads also held its data thread under the 15% that excuses it | The peers' noise raises the bar, and the process's CPU time counts |

Smaller ones have entries in bugs/: [expired parts](bugs/demoted-leader-throttles-reads.md), [refusals that measure nothing](bugs/client-refuses-writes-beside-idle-store.md) and
[the benchmark's timeout](bugs/benchmark-repeats-call-with-new-timeout.md).

## The order of a backlog

| Order | Verdict |
|---|---|
| Refuse at 1 s, and let callers retry | What there was. It fails calls that had time, and builds each transaction several times |
| Oldest first until the deadline | Fails the fewest. But at 90% load, a backlog of 6 s drains for a minute, during which every call waits for nearly its timeout and any hiccup fails some. Not built |
| Newest first from 500 ms | An earlier ablation: 13 and 2 s until no call failed, against 15 to 46. It fails a backlog that could have drained |
| Drop what has waited 1 s for an outage | The same ablation: 2 to 9 s. It fails calls that had time |
| Oldest first, and each flow newest first from half of the timeout | Passed after a restart with 30 tenants. But among 3,000 small flows, the turns of the fair queue are oldest first again: in the simulator's burst, the p99 was normal after 18 s instead of 13 |
| As below, with the deferred calls in a fair queue | 17 s, and 16 with the newest first. **Wrong guess:** that the order was the cause. A tenth of those transactions stage their rows, and the failed ones sent 5,000 requests to drop stages once the backlog had expired. A stage whose chunks were all refused now needs none, and the commit of a stage is not deferred |
| Oldest first. While any call has used half of its timeout, those that have waited 1 s get only spare credits, newest first (chosen) | Nothing fails earlier than it did, and a backlog is gone within its timeout. It replaced the estimates of each queue's rate and the allowance for outages |

The price is that a sustained overload now shows as a wait of seconds before it shows as refusals. The queue's length bounds that, and the busiest flow is refused first, so that a session's
budget of calls is left to other tenants. Gateways stay oldest first: a buried request would hold a credit of its client.

## What failed

| Version | Result | Change |
|---|---|---|
| A usual latency was measured only at the least limit | The measurement ended as soon as the target passed the latency, so the limit hovered just above its least: 15% of the capacity with slow syncs | It goes on up to twice the least |
| The rate of reads grew as fast as the other limits | A rate with delayed feedback oscillates: a queue of 1.7 s in the model | Only while reads are not elevated |
| Reads gave way whenever the dominant tenant's limit was in use | Scans waited 6 s on a new leader, whose writes hardly waited | Only near its least |
| Slow start grew by twice the cost of every answer | It tripled in each round trip, and refusals counted. Three nodes passed the leaderships around for 12 s, at a tenth of their goodput | By the cost of a success within 250 ms, and otherwise once a second |
| Noise was that of the majority's delay | A node that has just recovered reports its former delay for 3 s. With that build, a commit waited 5 s in one of the simulator's seeds | The lowest delay of any other voter |
| The base latency counted up to 100 ms, as the lowest one had | On 48 machines the burst carried 190,000 table writes a second, as before, but each hop took twice as long and 76,000 calls were `indeterminate` instead of 6,000. Those machines were noisier (0.6.0 carried 125,000 on them), and the benchmark's repeats had become shorter. The data threads got half a core either way, so longer queues probably bought nothing | 60 ms, and an overdue call is sent only if four latencies remain. **Neither has run at that size** |
| Only the number of waiting calls was bounded | A tester's commits of 500 kB filled a session's budget, and another tenant's were refused | The bound also counts bytes. One for bulk writes alone left the same fault at 55 kB |
| Every small write could be deferred | A tester's ordered stream ended beside an overload of its tenant, since its batches passed each other | Only independent calls |
| Reads get as much as writes, not half | No better in one pair of runs: calls failed until 10 s after a restart, against 8 | Not kept |
| A leader freezes its grant while no write ends | Not built. Writes that wait for a key would then keep all others out | |

## Detours and moves

A stalled node answers its queued pings on all paths in any order, so a detour now needs the answer to a ping that left after the first such answer.
After the burst, the balancer made 39 moves for loads that had ended. Its averages now skip a saturation, and it rests for 30 s after one. Both have unit tests only.

## Measurements

Three nodes shared one core, with 8,500 to 9,000 table writes a second in the mix of `growth.toml` and a timeout of 10 s, and restarted after 5 s. Each figure is one run, on a host that withheld up to 20% of the CPU time.

| Build | Seconds after the restart until calls stop failing | Lowest goodput in 5 s, from 10 s after it |
|---|---|---|
| Before | 43 | 0.14 |
| The grants and the client's order | 20, and reads failed again from 36 to 43 | 0.76 |
| Those and slow start | 8 | 0.97 |
| Nearly final, with the release's cheaper reads, at 10,800 | 6 | 0.99 |

That last build also carried 6,000 table writes a second with a tenant skew of 2 and 128 MiB of memory: no call failed, and the lowest goodput was 0.96. 0.6.0 had 0.75 and 0.87 on another day.
After a cut of all clients at 10,800, calls failed for 1 s. No load was calibrated against the new peak.

In the simulator's burst of three times the peak, three seeds carry about 1.2 times the closed loop's peak, and have a normal p99 10 to 11 s after it.

**The stress test's burst still fails,** in both of two runs on a busy host. The lowest goodput was 0.88 and 0.69 of the peak. The backlog drained 29 and 32 s after the burst, but the p99 then stayed
at 300 to 1,900 ms, against 100 before it. That was not traced. The store is by then a minute older than the one whose peak was measured.

## What remains

- On 48 machines the burst is limited by the data threads' CPU time, and the largest tenants still bear all of the excess. A leader does not see the time that requests spend on its links.
- A client whose own machine is starved shrinks its windows to their least, although sending less does not help it. That probably caused tails of seconds on 48 machines.
- A load that rises over a minute becomes usual, and then only the limit on all small writes protects other tenants.

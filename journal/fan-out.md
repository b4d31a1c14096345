# Frontier fan-out

## Problem

One message per collection and subscriber would be 600,000 a second. The limit is 60,000 under load and
5,000 with no table writes, and a commit must still be announced within milliseconds.

## Choice

- All idle tables of a partition share one upper, so a frame is a few bytes per partition, plus exceptions.
- A subscriber has one stream per node, and a cursor into a ring of recent changes instead of a queue.
- Only a commit on a table that the subscriber asked for is pushed at once. Source uppers and ticks wait
  for a round every 50 ms. Without that split, 600 appends with rows a second alone would be 24,000 frames.
- Pushes share a budget of frames per second per node, so the interval grows with the subscribers.

Frames are encoded per subscriber. Sharing an encoding was not built: a frame costs about 19 µs of system
time to send, and is about 80 bytes.

## Paced against pushed

| Budget per node | Machines | Frames/s, all nodes | Commit p50, ms | Commit-to-visible p99, ms |
|---|---|---|---|---|
| 15,000 | One, 3 nodes | 29,000 to 36,000 | | 7.6 to 8.2, on 4.1 cores |
| 7,500 | One, 3 nodes | | | 9.9 to 10.8, on 3.7 cores |
| 5,000 | Three of 2 cores | 10,700 | 37 | 143 |
| 2,000 | Three of 2 cores | 5,800 | 23 | 110 |

The first two rows are three runs each ([driver.md](driver.md)); the last two are one run each. With cores to
spare, pushing wins. On small machines each frame takes packets from commits, and fewer frames make
commits visible sooner. So the default budget follows the number of cores.

## From leaders or from followers

With three nodes, each subscriber heard from all three after every round, and sending 40 frames took a node
1.1 ms. If a subscriber heard from one node, there would be a third of the frames. The objection was that a
frozen node would then hide every partition from its subscribers. These options were considered:

| Option | Problem |
|---|---|
| The client picks one node, which relays | Only the client can detect that it is frozen, after 250 ms or more |
| A follower derives the uppers from its own log | It learns of a commit only with the next append, and does not know what is published |
| The leader announces each commit to the followers that keep up, and all share the pushes | Two more messages per round. Chosen |

Each announcement lists its announcers, and rendezvous hashing on the subscriber's seed selects one, so nothing
is negotiated. A follower that misses three entries leaves the list. Sources, sinces and departures still come
from the leader every 50 ms, which also bounds the delay if an announcement is lost.

A follower does not know which of a subscriber's tables have moved away, and the shared upper must not be
applied to those. So an announcement names the version of the last departure, and the client ignores it until
the leader's stream has reached that version.

One run of 6 s each, on 3 nodes with TLS. The frames of the first four are corrected for a
[missed sample](driver.md#pacing), by a factor of 6/5.

| Pushes | Tick | Frames/s | `frontier` and `data` threads, cores | Commit p99 | Visible p50 / p99 |
|---|---|---|---|---|---|
| Leaders, 15,000/s per node | None | 40,000 | 1.08 + 2.23 | 4.9 | 4.0 / 8.1 |
| Followers too | None | 31,000 | 1.08 + 2.27 | 3.8 | 2.9 / 6.0 |
| Leaders, 40,000/s per node | 2 ms | 50,000 | 1.12 + 1.40 | 6.3 | 3.8 / 8.0 |
| Followers too, 15,000/s | 2 ms | 32,000 | 0.97 + 1.45 | 6.1 | 3.9 / 8.0 |
| The same, waiting 600 µs for the other leaders | 2 ms | 23,000 | 0.79 + 1.48 | 5.9 | 4.0 / 7.8 |

The delay from commit to visible falls by 1 ms on the same CPU. The guess that the CPU would halve was wrong:
each announcement wakes two more threads on two more nodes. Waiting for the other leaders helps only with
ticks, which are off by default, so it was removed.

Subscribers with equal lists of collections now share one list, because each lookup in a private one missed the
cache. They also take turns to be last in a round. Neither was measured by itself.

## The last 2 ms

With a commit p99 of 3.4 to 3.9 ms, the visible p99 was still 6.3 to 6.8, although the medians differed by only 0.9.
Three changes together brought it to 4.8 to 5.5. They were not measured one by one.

- A follower ignored an announcement with an unchanged version and upper. A decision that is announced ahead of
  the log is exactly that, so its subscribers waited for the next commit. Found by review.
- A controller was blocked for about 8 ms in each second while it downgraded, which is almost 1% of the time.
  A third of that was a cache miss for each of 15,000 uppers, so the client now keeps them in order.
- The benchmark's controller computed and recorded its sinces on the thread that receives frames. It now uses a
  second thread. This changes the measurement and not the store, so `baseline` has a small handicap.

The publisher also sleeps until its budget allows the next round, instead of waking for each update. That saved
1,500 wake-ups a second and 0.1 cores.

| Budget per node | Frames/s | Store cores | Visible p50 / p99 |
|---|---|---|---|
| 15,000, three runs | 36,000 to 37,000 | 3.7 to 4.0 | 2.6 / 4.8 to 5.5 |
| 25,000, one run | 48,000 | 4.2 | 2.4 / 5.0 |

## A replica that its subscribers do not know

On 5 nodes, `skewed-bursts` had a visible p99 of 47 to 51 ms between its bursts, with a commit p99 of 8. The first guess
was that scans of 256 KiB pages delayed the frames behind them, but it was the same without scans. It began when the balancer
moved replicas. A client refreshed its topology only when a partition fell silent, so it never subscribed on the new replica.
The leader still gave that replica a third of the subscribers, who then had only the frames every 50 ms.

A watch now refreshes the topology every 2 s, and when a node stops leading. A new replica is no announcer for 4 s. The p99
between the bursts fell to 5 to 19 ms, on a noisy host.

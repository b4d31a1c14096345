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

## Not built

Frames from followers would not lower the number of frames, since each node of three already leads a
third. A follower also learns of a commit one message later. They could let a subscriber use one node
instead of three, at the price that one frozen node hides everything from it.

The stream per node is what limits the largest topology: 400 subscribers on a 2-core node get a frame
every 160 ms ([small-machines.md](small-machines.md)).

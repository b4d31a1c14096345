# One adaptive failure detector

## Problem

A frozen leader was replaced after 300 to 700 ms, by fixed timeouts in ticks of 50 ms and a second rule for "punctual"
nodes. The target is about 120 ms, on machines where healthy nodes have been silent for 63 ms.

## Design

A peer is suspected after twice its longest recent silence, within five keepalive intervals and 500 ms. That peak decays
over 8 s. A silence counts as at most the current timeout, so an outage only doubles the timeout, and so does each false
suspicion. Silences are measured on a clock that skips the node's own stalls.

An accrual detector that fits a distribution was not built. Scheduling stalls are heavy-tailed, so the peak is what matters,
and it needs no history.

## What the election needed besides

With a timeout of 100 ms, each of these waits was as long as the detection:

- **The two followers suspect at different moments.** The later one used to ignore the first pre-vote. It now keeps the
  request, and answers when it suspects the leader too.
- **The first candidate may have the shorter log.** The voter that refuses it campaigns at once.
- **The winner probed for the end of each log.** Votes now carry it. That saved one round trip: 200 ms before, under 186 after,
  at a round trip of 22 ms.
- **A voter could ignore a real vote** after a late message of the old leader, whose term that candidate ends anyway.
- **"I do not hear you"** would make a node suspect its peers right after its own pause. It counts only after a whole timeout.

## Measured

Three nodes on one machine of 32 cores with a load average near 100, and an idle store. Each node was frozen once, and
its four partitions had new leaders after 99, 102 and at most 119 ms. In 25 s before that, nobody was suspected.

## Still fixed

A leader steps down after 500 ms without a quorum, and a follower gives up a leader that is silent on a live node after
500 ms. Neither is on the path of a failover from a frozen node, and a false step-down has no pre-vote to stop it.

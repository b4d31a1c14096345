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

## Second round: 100 ms for a commit

The simulator's `failover` profile measures a stall without the machine's noise. With a frozen node of three, the leaders were replaced after 106 ms,
and the longest commit took 228. The rest came from timers that follow the election:

| Part | Before | Now |
|---|---|---|
| Detection | 100 ms: twice the longest silence, with keepalives up to 30 ms apart | 50 to 63 ms: three times, with at most 20 ms. So a noisy machine gets a longer timeout than before |
| Election | About 10 ms, and 60 between zones | The same |
| A coordinator's parts, and forwarded requests | Probes after 60 ms, checked every 20 | The new leader's announcement |
| A link of the grid, a hub or a frontier feed in another cell | Pings: 250 to 350 ms | The announcement names the failed node |
| A request during the election | Refused. The client backed off and tried its next gateway, which could be the frozen one | Held at the gateway, or at the candidate that it voted for |
| The client's own detection | 110 ms | [60 ms](gateway-suspicion.md) |

The longest blind commit during the fault, in ms, of four seeds (six in the first row). Each row adds to the one above:

| Change | 3 nodes, frozen | 6, frozen | 12, frozen | 3 in zones, killed | 3 in zones, frozen |
|---|---|---|---|---|---|
| None, on links that reorder | 228 | 367 | 514 | 190 | 336 |
| Detection, announcements and holding at the gateway, on ordered links | 118 | 117 | 117 | 267 | 274 |
| The client's detection and probation | 75 | 80 | 74 | 273 | 329 |
| Holding at the candidate, and an immediate first resend | 75 | 75 | 80 | 169 | 215 |

The first row is not strictly comparable: reordering adds about 25 ms to the longest commit without any fault. The three changes of the second row were not measured apart.
In the last row a killed node costs 25 ms without zones, a return 19 ms, or 134 between zones, and a read-then-write between zones up to 247.

On real processes, the longest commit in ms. That is `node-failure.toml` with TLS, 40 client processes, data in memory and faults of 2 s, on 12 cores of a busy machine,
where the p99 without a fault was 20 to 50. The runs alternated, and the later build has other changes too.

| Build | Killed | Its return | Frozen | Its return |
|---|---|---|---|---|
| `b4df17b7` | 71, 72, 74 | 197, 91, 173 | 331, 314, 337 | 203, 187, 191 |
| `f42aa526` | 141, 91, 45 | 48, 43, 50 | 116, 133, 68 | 31, 38, 38 |

**Only the quietest run meets the target of 100 ms, and in the other two a kill was slower than before.** The cause of that is unknown, and the simulator does not show it.
The slowest commits were in flight at the kill. Idle machines, 70% of the peak, zones and the return of a zone were not measured on real processes.

With 50 ms, a keepalive behind the chunks of a large message on a narrow link caused an election. A chunk now counts as a sign of life.

**Not unified.** The pings of a link still have their own instance of the detector, and a connection its own count of silent intervals. They decide on detours and dials,
which are costly and must stay slow, so they take only a verdict that a quorum has confirmed. The probe timers remain for lost announcements.
A failed node that leads nothing is announced by nobody, so on a grid the messages through it still wait for the pings.

## The tests that the shorter timeouts had weakened

| Test | Was weakened to | Now |
|---|---|---|
| `tolerate_leader_that_stalls_regularly` | A first stall of 40 ms, not 60 | 60 again. The followers do suspect the leader, but it resumes before their pre-votes return. It used to send only keepalives until its next heartbeat, and those end no pre-vote. It now sends heartbeats at once after a pause of 50 ms |
| `never_suspect_node_that_answers_pings` | Delays of up to 30 ms, not 40 | 40 again, with no change: the timeout follows the rising delays |
| `keep_leader_whose_round_trip_rises_in_bursts` | Replaced by `stop_returning_leadership_to_voter_whose_round_trip_rises_in_bursts` | **Not restored** |

The third contradicts the target. Ten times, its leader's round trip rises to 450 ms in 1.1 s and falls back in 2.3 s, while the followers are 1 ms apart, and it required no election.
A commit takes at least one round trip of its leader, which is above 100 ms for 78% of that time. So no rule can both keep that leader and commit within 100 ms.
What the test protected against was a leadership that flaps, and its replacement bounds that: exactly one election in the ten bursts, and three if 5 s lie between them.

The first test is at the limit of the same conflict. It passes at a round trip of 22 ms, where a pre-vote takes long enough. On loopback a first stall of 60 ms still causes an election,
since nothing tells it from a freeze, and a frozen leader already costs 84 to 88 ms of the 100.

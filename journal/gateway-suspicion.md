# Suspecting a gateway without a storm of handshakes

## Problem

A saturated cluster did not only slow down. With a quarter of the growth workload on 12 nodes that share 4 cores, a stall of 3 s in every node's syncs
started about 1,000 TLS handshakes a second. They took a sixth of the nodes' CPU, and the cluster did not recover.

The client had five reasons to leave a node: it was silent, isolated or slow, another ranked higher, or another might be nearer. Each one opened a
connection. Only "slow" compared the node with another. The distance was the lowest of 16 pings, so under load it measured queues, and the ranking kept
changing. A refresh of the topology that timed out also dialed every node in turn.

## Design

| Question | Answer | Why |
|---|---|---|
| When is a node suspected? | Its ping or its service check is late, and another node has since answered the same probe in a quarter of the time, and within its own recent range | A common cause leaves no witness. The timeouts come from the `FailureDetector` that nodes use for their peers |
| What does a suspicion cost? | Requests move to the other open connections. Nothing is dialed or closed | A false one is then cheap, so the timeouts can be short: 30 ms of silence and 30 ms for the ping |
| Where does a witness come from? | The last of the three gateways is in another zone than the rest | Otherwise the loss of a zone looks like a stall of the cluster, and only dials could tell them apart |
| When is a node dialed? | To fill a vacancy, or while no connected node works. One at a time | In a search, each node that is open or opening triples the interval, since it makes a common cause more likely |
| What is the distance? | A range: the lowest ping of 5 to 10 minutes, less the smallest spread of three consecutive pings | A node is in a later tier only if queueing cannot explain the difference |

Renewals had a storm of their own. A rejected one was retried after 4 ms, about 50 times in 2 s, and one whose token had run out every 50 ms without end.
Both now back off, from a fortieth of the lease's duration and from 50 ms.

## Measurements

The run above, with data in memory, on a machine with a load average of 130 to 200. Counts cover 22 s from the start of the stall. Workers that come and
go account for about 1,100 handshakes in that time.

| Build | Handshakes | CPU of the threads that run them, of 87 s | Failed calls | Slowest commit under 1 s again |
|---|---|---|---|---|
| Before | 17,998; earlier runs 19,500 to 23,000 | 14.3 s | 15,317 | No |
| Only distances ignored | 7,233 | 7.0 s | 11,756 | No |
| Only a budget of one dial in 8 s | 4,300 to 4,600 | 5.0 to 5.3 s | 56 to 1,475 | In two runs of three |
| This design; two runs | 2,106 in the one that counted | 3.2 and 3.1 s | 176 and 73 | After 14 and 16 s |

The backoff of renewals was not measured by itself.

In virtual time, a commit leaves a frozen node within 70 ms and a frozen zone within 100 ms, with no dial. With every answer of every node delayed independently by up to
0.1, 0.5 or 2 s, at most 0.1%, 2.4% and 10% of the commits were sent twice in 150 runs. The mean of the last is 4%.

## Rejected

| Option | Why |
|---|---|
| A budget of dials | It also delays a real failover, and retries of a dead node use it up |
| A service timeout of at most 1 s | Longer delays would find a witness by chance. It adapts up to 8 s. The gain is below the spread of the runs above |
| One timeout for all of a client's nodes | One slow node would raise it for the others |
| One connection for renewals, or two gateways | The standby is the witness, and without one a suspicion needs a handshake. After an outage, standbys now reconnect later than the first connection |

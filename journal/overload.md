# Overload that feeds itself

[Credits](flow-control.md) have since replaced the client's throttle and the leader's limits on work in flight.

## Problem

Three failures had no explanation. A fault run on starved cores committed nothing for 73 s. Runs near the peak
broke down with latencies of seconds, and did not recover. A restarted node stalled commits a second time.

Temporary counters at every refusal, retry, probe and timeout, summed over all processes for each second, showed
the causes within a few runs. Profiles had not: they were flat. Each figure is one run with TLS, on 24 vCPUs of a
machine with a noisy host, unless it says otherwise.

## Too few cores

`brief.toml` needs 12 cores. Two seconds into the run, `taskset` confined all 275 processes to fewer, for 15 or 20 s.

| Cores | Version | Table writes a second, of 8,000, after the first 2 s | Visible p99 | Healthy leases ended |
|---|---|---|---|---|
| 4 | 0.2.0 | 2,000, and 0 in six of the seconds | 15.0 s | 0 |
| 4 | One task watches the route for all calls that wait for it (three runs) | 1,300, 2,900 and 3,700 | 13.6 to 15.2 s | 1, 0 and 0 |
| 4 | That, and probes are spaced by their own latency (two runs) | 8,100 in both | 5.5 and 4.6 s | 0 |
| 3 | The same | 2,000 | 20 s | 39 |
| 2 | Before both changes, and after | 0 and 0 | 21 and 22 s | 244 and 257 |

The result depends on the machine's speed, so the final version alternated with 0.2.0 on 4 cores, three times for 14 s:

| Version | Table writes a second | Healthy leases ended |
|---|---|---|
| 0.2.0 | 1,000, 2,700 and 1,900 | 41, 89 and 95 |
| 0.3.0 | 7,000, 8,200 and 7,500 | 0 |

Shortly before, with batches of 8 (below), two runs had about 3,000 a second, and 41 leases ended in each. On a faster machine both
releases carried the whole load on 4 cores, with a p99 of 344 ms for 0.2.0 and 1,218 ms with batches of 8.

A call that had no answer for 400 ms made its client probe all three replicas, several times a second. Once all
calls were that slow, there were about 40,000 probes a second beside 10,000 requests. The clients then took three
of the four cores. A scheduler is fair among threads, so a data thread waited for up to a second behind a hundred
clients. Now a round of probes is followed by a pause of four times its first answer's latency. In a failover the
followers answer at once, so that is as quick as before.

| Wrong guess | Test |
|---|---|
| The wake-ups of waiting calls, 80,000 a second, were the load | Removing them is the second row. Kept, since that cost grew with the backlog |
| Requests that time out in the floor queue after 500 ms were a livelock | With 4.5 s: 7,300 a second. Not kept |
| Refreshes of the topology, 3,800 a second on 2 cores | A pause after slow ones cut them to 400, and on 3 cores gave 1,200 and 1,300 a second, with 111 and 159 leases ended. Not kept |
| Shorter time slices for the store's threads (`sched_setattr`) | The data threads waited as long for a core. Not kept |

With a quarter of the cores that it needs, the load still stops, and leases end. The store's threads then get too little
CPU to renew them, whatever the clients do, so the systemd unit gives a node a larger weight. Slowing the authority's
clock while it is late was not built: holds must go within 30 s, which leaves room for a factor of 1.4.

## Near the peak

160,000 table writes a second for 35 s, on cores shared with builds:

| Version | Acknowledged a second | Calls failed in the client, each second | Calls that failed for good | Visible p50 |
|---|---|---|---|---|
| 0.2.0 | 108,000 | 200,000 to 340,000 | 303,000 | 1,216 ms |
| With the first two changes below | 145,000 | Up to 33,000 | 49,000 | 174 ms |

Those two were not measured one by one.

- **A refusal said to retry after 20 ms,** however long the overload had lasted. Each retry built its transaction
  again, which took the CPU of the calls that were admitted. The retry-after now grows with the queue's age.
- **Coalescing was a cliff at 40 ms.** It was made for clients with a few requests in a window. A busy session
  waited up to 256 ms and then sent hundreds at once. Admission refused the burst, the client's window fell to 3 to 5
  calls, and nearly every turn on a hot key ran out. A batch of 8 requests ended the window in the row above.
  That cost goodput with 480,000 offered: 276,000 and 352,000 on an idle machine, against 310,000 and 369,000 with 32, which was chosen.
- **A brief excess had a tail of 5 s,** because a failed call retries at random while new ones pass it. A queue that would
  empty within a second now fails nothing. A frozen node's return at 180,000 had a longest commit of 5.5 s before, and at
  150,000 one of 0.19 s after, but those runs also differ in their machine and pacing.

## A node that returns

Clients reconnected only when a call needed the node, so 230 handshakes began just as it took its leaderships back.
A lost connection is now tried twice a second, and is open by then. The stall at the return fell from 824 ms to 54 and 39.

The TLS library's first choice of key exchange was P-384, the largest cryptographic cost in the clients' profile.
X25519 now comes first. Its gain was not measured by itself.

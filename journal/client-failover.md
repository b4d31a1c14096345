# How the client leaves a failed node

This is the design up to 0.3.0. [client-gateways.md](client-gateways.md) has its successor.

## Problem

No commit may stall for more than 1 s when a leader is killed or frozen, and a frozen node keeps its
sockets open. But an overloaded node also answers late, and abandoning or repeating its requests adds
load and turns known outcomes into unknown ones. There are 270 clients on one machine, so whatever
detects a failure has to cost almost nothing while there is none.

## Options

Only the chosen design was built. The others were rejected on paper, and their figures are estimates.

| Option | Why not |
|---|---|
| A timeout per request, then the next replica | A timeout short enough for a frozen node fires on a slow one too. Long polls would need a separate mechanism |
| Hedge every late request to another replica | Followers only answer "not the leader", and it doubles the bytes when the store is busiest |
| Each waiting request follows leader hints by itself | At 100,000 commits/s, a 0.5 s election on one node of five leaves 10,000 requests retrying with their payloads |
| A fixed 50 ms ping on every connection | 270 clients x 5 nodes x 20/s = 27,000 wakeups a second while idle |

## Choice

Silence never fails a request. It only starts a search for the group's leader, and the request races
that search: it is sent again only if the connection closes or another node leads. A wrong suspicion
therefore costs a few probes, which lets the threshold be short.

- A link has a 125 ms timer only while it expects a response. One silent tick sends a ping, two make
  the node suspect, and 24 close the connection. Counting ticks, not elapsed time, keeps a pause of the
  client from being held against the node.
- One probe task per group serves all waiting requests.
- A request that is 400 ms late starts the search even if pings are answered. That turned out to
  matter: see the livelock below.
- The backoff is an eighth of the time spent so far, so it prolongs an outage by about that fraction.
- A frontier watch subscribes on all replicas of a partition, and only the leader sends. It needs no
  failure detection, at the price of sending its list of collections three times.
- Connecting gives up after 2 s and starts again, so after a partition the next SYN is at most 1 s
  away, whatever TCP's own backoff has reached.

## Measurements

One shared machine with 32 vCPUs, at a load average of 86 to 98.

| Fault | Result |
|---|---|
| SIGSTOP of the partition's leader, one client committing in a loop, 3 nodes | Longest commit 525, 496, 511 and 491 ms |
| SIGKILL of it | 23, 34 and 80 ms |
| `workloads/faults/clients-cut-5s.toml`, shortened to 22 s, one run | All 270 clients current 1.12 s after the healing; no violation |
| `workloads/faults/clients-cut-40s.toml`, shortened to 55 s, one run | New leases and 600,000 holds after 1.54 s, current after 1.62 s; no violation |

## Wrong guesses, and what tests found

- **Shared probes were not enough on small machines.** They bound the search, but `NotReady` and
  `overloaded` were still retried per request, each in its own packet. Three 2-core nodes collapsed
  after losing one. [small-machines.md](small-machines.md) has the fix.
- **A tripped watchdog hid the fence.** Only a renewal tells the owner that its lease has ended, and
  the watchdog suspends renewals, so a write waited out its deadline and reported `unavailable`. After a
  whole lease duration of suspension, the heartbeat now closes the lease and then polls it.
- **A latest read of a lagging source never finished.** The leader waits 500 ms for the upper, and each
  resend picked a later timestamp. The client now fixes the timestamp first.
- **A data plane that spun forever was invisible.** In 4 of 9 runs of the call benchmark, one node's
  data thread looped on a refused proposal while the node answered pings. Clients had moved on, and the
  only symptom was that `jovial status` took 1 s. The simulator found and fixed the same bug. Status
  gave up on the node before it could say what was stuck, and then called the authority, which that
  node still led, unavailable. Both reports are corrected.
- **The 40 s partition ran the benchmark out of file descriptors.** Its proxy kept a socket for every
  connection attempt that a client had given up, which a lost SYN does not.

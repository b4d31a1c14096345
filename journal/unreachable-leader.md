# A leader that clients cannot reach

Tunnels were removed after 0.3.0, when every node began to forward requests. See [client-gateways.md](client-gateways.md).

## Problem

Raft replaces a leader that its peers cannot reach. One that only clients cannot reach, behind a bad
firewall rule or a failed switch port, kept leading. Its groups were unavailable, and if it led the
authority, every lease ended although every process was healthy.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The leader hands over when no client talks to it | An idle cluster looks the same, and it does nothing for a fault that affects some clients |
| Clients complain to followers, which ask for a transfer | One badly connected client could move leaderships at will, and two could move them back and forth. The balancer would move them back too |
| Followers forward requests | Every request kind, subscription and admission rule needs a forwarded form, and the leader must trust the follower about the caller |
| A follower copies bytes between the client and the leader | Chosen. TLS, roles and limits stay end to end, and `jovial-core` does not change |

## When to tunnel

Trying a tunnel after every failed connection would make each client shake hands with the survivors of
every crash, when they are busiest. The search for a leader already has the evidence: a follower that
still names a leader whose link has failed for 600 ms, which is after its own election timeout. The
tunnel replaces the connection only if the link is still failed when the tunnel has opened.

A frontier watch sends no request, so a silent partition with a failed link now starts that search too.

## What the test found

It cuts all clients from the authority's leader, and then at once from a partition's leader, and
requires a 3 s lease to survive. It failed for two reasons.

1. The second cut could hit the follower that carried the first tunnel. A link in a tunnel did not look
   for another, and waited 3 s to close. It now does. One run in 8 still failed.
2. In the moment between the cuts, the check of the usual path succeeded. The link dropped that
   connection and dialled again, into the new cut, and a silent handshake counts as a failure only after
   2 s. It now keeps the connection that it checked with. Then 32 of 32 runs passed.

The second was found by reading, not by a trace. A client that has no connection yet when its packets
start to be dropped still needs about 2.6 s, because a shorter limit on handshakes would send clients
into tunnels during a reconnect storm.

Not covered: a leader whose own client threads are stuck, or that is at its connection limit.

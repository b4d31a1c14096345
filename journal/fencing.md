# Leases and fencing

## Problem

A paused leader must not write after its successor, on any partition, including one that has never
heard of the successor. A silent owner's holds must go within 30 s while the authority's leader keeps
changing, and no healthy owner may lose its lease to an outage of the store.

## Expiries on the timeline

| Option | Why not |
|---|---|
| A fencing token, checked on first contact | A zombie can write wherever its successor has not been |
| Pushing a fence to every partition | One unavailable partition blocks the takeover, or is left unfenced |
| Expiry by wall clock | A wrong clock gives a wrong answer |
| Expiry on the timeline, published before anyone is told (chosen) | A takeover always waits out the old expiry |

The wait is the price. A resigning leader keeps its epoch for up to one lease, and a closed lease is
shown as leaving for that long. Owners that need quick handovers choose a short lease.

The leader wakes at the exact expiry, publishes it, and logs the end and the next election in one
entry. In virtual time with 2 ms per message and per sync, the successor is told within 25 ms of the
expiry. Doing this on the 250 ms tick would have left a visible gap in every deploy.

## Measuring silence

Expiry cannot be what ends a lease: after a restart the timeline jumps past every expiry at once.
Silence has its own clock in the log, to which each batch adds the monotonic time since the previous one.

| What a new leader adds for its election | Result |
|---|---|
| Nothing, or it restarts every timer | Frequent elections keep a dead owner's holds for ever |
| All the time since the last entry | After a long outage, every lease depends on the 2 s grace period alone |
| That time, up to 2 s (chosen) | Elections count as silence, and outages do not |

The same cap applies to a leader that was paused or whose log stalled, since at most two batches are in
flight. Grace periods need a limit too: with an election every 2 s, one would always be running. They
stop protecting a lease that is 5 s overdue, which a single failover cannot cause.

**Bug found by the test with constant failovers.** A new leader counted from when it *applied* the last
batch. But a follower usually learns that the last batch was committed only from its own first entry as
leader, so the whole election was lost from the clock. Followers now predict each batch's time from the
previous one and the `elapsed` that it carries.

| Leader isolated every | Silence until release, before | After |
|---|---|---|
| 1.5 s | 31.3 s | 20.9 s |
| 3 s | not reached by the failing test | 20.6 s |
| 5 s | not reached by the failing test | 20.5 s |

## Heartbeats

A process renews once per fifth of its lease, for all its children. Renewals wait up to 20 ms to share
an entry, so they cost at most 50 entries a second however many processes there are. They are applied
before the entry's expiry check, so a renewal that waited in the leader's queue still counts.

## Campaigns

A campaign stays queued between long polls, so a delayed copy could arrive after the client resigned,
win, and be renewed for ever by a process that does not know that it leads. Campaigns are therefore
numbered within the lease, and a resignation leaves a tombstone even if it arrives first.

A child lease starts with its parent's expiry, not a fresh one. A standby that died with its leader is
then fenced at about the same time, instead of costing a second lease.

## The release feed

An ordered feed needs a cursor in every partition, and a moved collection must be reconciled with two
cursors. The released leases are a set instead: a frontier, and the unreleased leases below it. Its size
follows the live leases, any node can start from a snapshot of it, and "is this owner released?" has the
same answer in every partition.

## After a forced quorum

`jovial recover quorum` discards log entries, which may have issued epochs, lease ids and ceilings. A
separate request to skip those values would leave a window, and a crash could lose it. The forced term
is 2^20 above the previous one, so the leader sees the gap in its own log, and serves nothing until it
has logged the skip.

# History that a collection cannot vouch for

## Problem

Callers name collections, and keep timestamps and versions. After a drop and a create, a restore or a forced recovery, an
old timestamp read as an empty or older table, a resumed listen skipped rows, and a lost metadata version matched new
metadata. A new view's hold could be granted at a time that the view then skipped.

## Decision

One mechanism for all: the gaps that sources already had, on tables too, and a floor under the next metadata version and
writer generation. Reads, listens, holds and preconditions all go through one check of the since and the gaps.

| Option | Verdict |
|---|---|
| Put the collection's id in every resume point and precondition | Exact, but it changes every interface, and does nothing for a restore or a recovery |
| Make a metadata version the timestamp of its change | Never reused, but programs rely on 0, 1, 2. A floor changes the numbers only where a predecessor exists |
| Start every new table's history at its creation | Simple, but a read that includes a new table at a slightly older time worked before. Only reused names pay |
| Start a re-created source at its predecessor's upper | A writer that replays from 0 could not write |

A forced recovery is recognised by the jump in the term, in the leader's first entry. That entry waits for a floor, so the
gap ends above every timestamp that the lost entries revealed.

## Sources that are off the timeline

[History identifiers](history-identifiers.md) have replaced this section's design.

A gap ends at the time of the replacement, so it misses offsets and a source that was ahead of the timeline. The simulator
found the second case: a listen resumed at the predecessor's upper, above the successor's gap, and kept the old rows. So every
listen on a source has a history version, which is the source's version floor, and each of its reads is checked against it.
That costs one `Describe` at the start of a listen that has no version yet.

| Option | Verdict |
|---|---|
| End the gap at the predecessor's upper | A restore and a recovery do not know the lost upper. An upper that is hours ahead, or closed, would make the successor unreadable |
| Derive the version from the gaps | A source that is ahead gets no gap, and compaction removes gaps |
| Treat a missing version as 0 at every timestamp | Programs without versions could never resume on a view or a reused name |

## Holds on times that are not computed

The first rule refused an exact hold at or above the upper of any unwritten source. A failure test showed that this broke a
writer that holds the time it is about to write. Now only a source that is created hidden (a view) or has skipped before
makes the hold wait. On any other, the append that would skip a held time is refused.

## Retention and clock jumps

A leader could compare the timeline with its monotonic clock, but not across a restart or a failover. A running partition
closes a timestamp at least every 400 ms, so the state machine instead counts any step above 1 s as a jump, and leaves it
out of the retention window. That needs no clock, and also covers outages.

## Bounds on requests

A check of 4,096 preconditions against 400,000 recent rows took 20 s, because it compared every pair. The ranges are now
sorted and merged, and a check that would cost over about 1 ms is handed to the client, whose scan runs on read threads.
Limits on holds and metadata are checked by the leader before the log, so they can change without a new stored version.

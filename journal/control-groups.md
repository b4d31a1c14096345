# Bounds and late requests in the authority and the catalog

## Stored versions

The entries and checkpoints of both groups were bare postcard of wire types, so any new field would have broken old data.
Version 2 starts with a padded varint (`80 00`), which postcard never writes, and a version byte.

Replicas checkpoint at different indexes. A migrated checkpoint must therefore equal a replay of the old entries, and that
ruled out the obvious migrations. The number of evicted outcomes, for example, is known in a replay and not in a
checkpoint. So entries of version 1 keep their old rules and leave every new counter alone. The golden files, written by
0.3.0's code, check that both paths agree.

Only the types that changed, and the requests, are copied into the `v1` modules. Copying all of them would have added
conversions that do nothing; the golden files catch a later change to the others.

## Reused names

A partition must know whether a name had an earlier collection. An exact set of dropped names is unbounded. With a capped
set, one tenant's drops would put every name in doubt at once. A Bloom filter of at most 65,536 words degrades gradually,
and errs only toward "had one". Whether the filter is complete needs no flag: it is if the entries and the insertions
account for every id issued. A removal by 0.3.0, a forced recovery and a start from a backup each break that sum, so from
then on every name is in doubt.

A name that is only in doubt is refused at times before that event, which each partition stamps itself, and not at all
times before the creation.

At first only the creator waited for the predecessor's partition to apply the drop. A third process could then resolve the
new name while the old table still acknowledged writes. The catalog now holds back the creation until that partition has
reported the drop, which it does at once.

## Late copies

| Request | A late copy did | Now |
|---|---|---|
| Catalog mutation | Ran again after 32,768 others | Its token carries an outcome count, at the cost of one more query |
| `RenewLease` | Extended a dead owner's lease | It is numbered |
| `OpenLease` | Renewed, or revived a released member | Neither, within the last 16,384 releases. Later, an unused lease appears and expires |
| `Campaign`, `Resign`, `CloseLease`, `RevokeLease` | Nothing | Unchanged |

A renewal whose first copy is late still counts once.

## Recovery

A fixed skip of 10,000,000 repeats values if a second recovery starts from a replica that lacks the first. Counters of 64
bits now also skip to the clock in microseconds. Collection and move ids have 32 bits, and skip to 4 per second since 2026,
so they can still repeat if more than that were issued between two such recoveries.

## Shares

Fixed limits per principal either refuse a cluster with one credential or fail to protect against a few tenants. Leases,
campaigns, queued requests, watches and collections use one rule instead: a principal gets more only while it has less than
what is free. Roles were kept for ever so that no epoch repeats. Raising the epoch floor over the vacant ones keeps that
promise, and lets them be forgotten.

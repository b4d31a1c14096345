# Keeping what a backup needs during its outage

Release 0.6.0 promised that a continuous backup which restarts within `--max-hold` leaves no gap, and kept only the rows of the collections that it knew.
Testers found nine ordinary events that made such an outage unrestorable. Each needed something that was kept for less time than the rows: a metadata version (20 s, in a cache),
a new or dropped collection, the catalog's feed (16,384 entries, in memory), or a savepoint that had not been written yet.

| Question | Choice | Rejected |
|---|---|---|
| Which collections to hold | A scope: the store or a tenant. It is one number in the catalog's view, and each partition logs it | One savepoint for each 1,024 ids. It cannot name a later collection, fails when a member is dropped, and an advance rewrites every entry, which overflows the feed of other backups |
| Where to keep replaced values | In the collection's replicated state, while a scoped savepoint holds it | A larger cache is lost at a restart or a move. A journal in the catalog has no timestamps of the timeline, and metadata never passes through it |
| How a reader knows that a log is whole | Each change that is not logged raises the collection's `complete_after` | A start time for each partition is wrong for a collection that has moved |
| When the feed is lost | List the live and the dropped collections, and take earlier names from the logs | A durable feed would be a second copy of the same facts |
| Which appends to log | Those of sources with offsets or ahead of the present | For the others, a read at the timestamp already says what to restore. Logging all would cost 6,000 entries a second |
| A tenant's drop | The savepoint keeps the tenant until the backup has saved the drop, and `tenant drop` names it | Erasing at once loses the commits before the drop, which is the history that an operator needs after a mistaken one |
| A first copy that takes long | Segments take the snapshots that they can start in 30 s, and the others are gaps until then | One base is lost at each failure, and holds its timestamp until it ends |
| When to give up history | When one segment takes longer than `--max-hold` beyond its copies | A bound on the lag would abandon the catch-up after an outage of nearly `--max-hold`, and a timeline jump would trip it |

The rejected options were judged by reasoning, except the first, which 0.6.0 had.

## Costs

A store without a continuous backup stores one timestamp for each change. With one, it logs about 64 bytes for each change of metadata and each off-timeline append,
for 5 s, or through an outage. The savepoint holds the system tables that are not backed up too. A stopped backup delays a tenant's erasure by up to `--max-hold`.

The manifests keep format 1. Release 0.6.0 ignores the new fields, and takes a gap of some collections for one of their tenant, so it refuses more and never less.

## Open

- Quotas and settings change in the catalog, which has no timestamp of the timeline. A restore has those of the end of its segment, which after an outage is the
  resumption. An exact answer needs the mutations to carry a timestamp, and the catalog to keep the replaced values. Test: `restore_the_quota_of_the_timestamp`.

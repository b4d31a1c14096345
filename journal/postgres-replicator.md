# What the PostgreSQL replicator can vouch for

A tester made release 0.6.0's replicator diverge silently in ten ways. All came from two assumptions: that a log sequence number identifies a
state, and that a poll of the catalog once a second is soon enough. The rule now is that the tables equal the origin at their position, or the replicator refuses.

## History

| Option | Verdict |
|---|---|
| The system identifier and the timeline | A copy of a volume has both |
| A snapshot if the position is above the server's log | The restored server may have passed it before the replicator connects |
| A snapshot after each restart of the server | Right, except for a restored image of a running machine, and too expensive |
| Decode the position's transaction again | Chosen. Its number, id and commit time in microseconds identify a history. The same check finds a slot that was advanced or replaced |

An idle position has no transaction, so the replicator commits a logical message. A snapshot's position names the slot's first transaction, which
it peeks at before it commits. The price is that a standby cannot be the origin, and that a start decodes one transaction twice.

## Catalog

| Option | Verdict |
|---|---|
| Event triggers that log DDL | They need a superuser, and objects in the user's database |
| pgoutput's `Relation` messages | They come only with a later change of that table, and not for a type or a publication |
| Comparing the definitions | It misses a change that is reverted, and `pg_publication_tables` and `pg_get_expr` wait for locks |
| Hashing the `xmin` of catalog rows before each submission | Chosen |

- The `xmin` in `pg_class` changes with `GRANT` and `TRUNCATE`, so the hash has that of the table's row type instead.
- `SET UNLOGGED`, a load and `SET LOGGED` leave only a new file, as `TRUNCATE` does. Attributing the file to a logged truncation fails if one transaction does both.
  A rewrite also replaces the TOAST table, and a truncation does not. Without a TOAST table the two cannot be told apart, so both cause a snapshot.
- A commit is in the log before it is visible. The query must see each transaction that it vouches for, and no hashed row may have a running `xmax`.
  A replicator that is a synchronous standby would then wait for itself, so `*` in `synchronous_standby_names` is refused.
- Attaching and detaching a table leaves nothing in the root's rows. So the hash has the columns of every table that could be attached.
  If that table was also created and dropped between two queries, and not written while attached, no catalog row and no message of pgoutput remains. Only an event trigger
  or a snapshot after every gap between two queries would cover that. An expected failure shows it.

The query takes about 1.2 ms, and 35 µs more for each table of 10 columns. Forbidding sequential scans changed nothing. The lag was compared only on an overloaded
machine, once each, with pgbench at about 2,000 transactions a second: p50 and p99 were 861 and 1,675 ms before, and 665 and 1,614 ms after. That shows
nothing about the cost, so the figures in docs/performance.md still have to be measured again.

## Slots

A slot name with the epoch would fence a former leader, but it would break monitoring by name, and leave slots behind. `application_name` is visible to
every role, and a role may end its own sessions, so that carries the owner and the order of leaders. An inactive slot shows no owner, so a tenant
may replace it only if the store has its stream or its tables.

## TLS

`pgwire-replication` 0.5 enables the default features of `rustls` for TLS. That adds `aws-lc-rs` beside `ring` to every build of the workspace, and its
client takes no stream from the caller. So the replicator refuses a host that is not local.

# Sinks

## The problem

A sink written from the docs had five ways to be wrong. It could store a position within a timestamp, or without the history version.
It could apply an insertion before the retraction of the same key, because updates are sorted by value. Its standby took no holds,
so a failover could need a new snapshot. A leader with a watchdog lost its lease while it waited for updates. And its election fenced nothing
in the external system.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the position lives | In the store, or in the external system | The external system. Only there can it commit with the rows, and a standby reads it from there to move its holds |
| The fencing token | The election's epoch, or the leadership's first expiry | The expiry. A replacement cluster counts epochs from 1, so the stored one would fence every leader there |
| The fence | The token alone, or the token and the previous position | Both. The position was meant to refuse a delayed write of the same epoch too, but all parts of all snapshots share one, so the token now rises after each failure. A snapshot id in the position would have changed what every `Sink` stores |
| A large snapshot | One batch; one open external transaction; parts with an empty position | Parts. Memory is bounded and every batch is handled alike, but readers must check the stored upper |
| Compacted history | Fail, or start over | Start over, and tell the sink. One that cannot delete its rows returns an error |
| A sink call that outlasts its lease | Cancel it, or wait | Wait. The fence refuses it, and a sink need not be safe under cancellation |

The SQLite example has one limit that no fence removes: a process that is paused inside a write transaction keeps the file's lock, and
its successor waits until it resumes or dies.

## The replicator's libraries

`pgwire-replication` has the replication connection, and `pg_walstream` the parser of pgoutput. Both are built without TLS, because their
features would add a second cryptography provider to `rustls` in every build of the workspace.

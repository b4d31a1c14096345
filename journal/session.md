# Sessions: idempotency keys, hot keys and thin clients

## Idempotency keys

A retry through another session must commit once, and a query for the outcome must be final.

| Option | Verdict |
|---|---|
| The store's own exactly-once attempts | They belong to the session's lease, and end with it |
| One system table for all keys | Every keyed commit would span two partitions, one of them shared by all tenants |
| A table per tenant, written by the transaction under a precondition | Chosen. It normally shares the transaction's partition |

Reading a key as absent is not final, because a commit may be in flight. So the query writes an abort
record under the same precondition, and one of the two wins. The row cannot hold its own commit
timestamp. The table keeps twice as much history as keys, and the timestamp is read from the update.

### Aborting an attempt

The Python client settled a lost streamed commit with `GetOutcome`, which fenced the caller's key for
good. Raising `IndeterminateError` instead is truthful, but gives up a definite answer. Touching the
key's row fails only the commits that have already read it, not one that is still in the network. So
an attempt has a name and an abort row of its own, which its commits read beside the key's row.

### Expiry

Keys expired by the timeline, so a step of the store's clocks removed them all at once.

| Option | Verdict |
|---|---|
| The elected session's monotonic clock, in memory | Never early, but nothing expires if sessions restart more often than the retention |
| A wall clock in each record | Another clock that can step |
| Checkpoints of the timeline, aged in timer ticks and stored in `system/idempotency` | Chosen. A tick counts only as far as the timeline moved with it. One small commit every 30 s |

## Memory

Request bytes were the only budget. They say little about memory: an empty protobuf entry has 2 bytes
and decodes to over 100, a key that is a slice keeps its whole message, and responses were not counted.

For responses, a budget that refuses new ones lets a hundred stalled listeners stop every read. A
reservation for each stream's worst case admits only a few hundred idle listeners. So bytes are counted
while they wait for a caller, and at capacity the oldest are evicted with their stream or connection.

Peak resident memory of one session, development build, one run each on a shared machine:

| Load | MiB | Outcome |
|---|---|---|
| A stream of 600,000 preconditions | 78 (1,300 before) | Refused at 4,096 |
| 1,000 listeners that never read, 10 MB of updates | 570 to 810; 600 with the kernel's send queue limited | A healthy listener got every row |
| 2,000 unread reads of 10 MB | 600 to 840 | A later read was exact |
| 8,000 unread reads of one page, on 8 connections | 265 | A later read was exact |
| 600 holds of 4,096 collections | 206 | 256 granted |
| 100 streamed commits of 12 MiB at once | 517 | 32 admitted |
| 20 messages at once of 2,000,000 empty writes; of as many empty keys | 137; 580 | Refused |

The peaks of listeners and reads remain high, because the library fetches up to three pages for each
stream before the session can see that its caller is slow. One backlog for streams and connections
failed: its oldest entry was a frame, so slow listens closed a connection that had commits on it.

Eviction by age was later replaced by admission: see `bugs/snapshots-evict-each-other.md`.

## Transfers on hot keys

30 sessions, 5 accounts, read-then-write with a reservation after the first conflict.

| Version | Machine | No kills | A session killed every 250 ms |
|---|---|---|---|
| A reservation ends by commit or after 250 ms | Shared, load average 20 to 70 | 129 a second | 30 |
| It also ends when its connection closes | 32 cores, not shared | 164 | 170 |

Nearly every session is in the queue at any moment, so each kill left a turn that nobody used, and
four kills a second at 250 ms each took all the time. The first measurement after the fix showed no
gain. The guesses were cold caches in the restarted session and resent requests. A trace showed the
same 250 ms gaps, and the cause was a merge that had lost one line. A test now covers it.

The last run had 323 to 364 transfers per session in 60 s, and the slowest took 798 ms. An earlier
commit reached 388 a second without kills on the same kind of machine. A turn is a chain of dependent
requests, so the pacing of client requests that came in between (`driver.md`) is the likely cause. That
was not confirmed by an experiment.

## Interfaces

Each call is written once, on the generated messages. `serde` on the same types gives the JSON. The
standard protobuf JSON mapping was rejected, because it writes keys in base64 and timestamps as
strings, unlike `jovial commit`.

`tonic` reports a cancelled request stream as a normal end. A streamed commit would then commit a
prefix, so it needs an explicit `is_last`.

MiB a second, on 3 store nodes and one 32-core machine, one run each:

| Interface | Write, 1 KiB rows | Read | Write, 64-byte rows | Read | Small commit | Small read |
|---|---|---|---|---|---|---|
| Library | 182 | 259 | 120 | 202 | 1.1 ms | 0.4 ms |
| gRPC | 212 | 277 | 88 | 168 | 1.1 ms | 0.6 ms |
| HTTP | 206 | 299 | 80 | 147 | 1.0 ms | 0.6 ms |
| Python | 190 | 286 | 56 | 63 | 1.7 ms | 0.8 ms |

With large rows the interfaces are alike. The worst gaps were Python's, measured on a shared machine:

| Change | Result |
|---|---|
| Set a row's fields instead of passing keyword arguments | 1.6 to 0.9 µs in isolation, but only 2.6 to 2.3 µs of CPU per row end to end. Dropped |
| Send rows as columns (`WriteBatch`) | 1.6 to 0.3 µs in isolation. Small-row writes went from 36% to 63% of the gRPC rate in Rust |
| Receive a stream on the calling thread | A small read went from 2.3-2.7 ms to 0.5-0.9 ms of CPU |
| Decode rows with `map` and `attrgetter` | 1.5 to 1.3 µs per row. Python's reads of small rows remain the worst gap |

### Columns for reads, and the command

64 MiB of 64-byte rows, three alternated runs on one 32-core machine with a noisy host, in MiB/s:

| Change | Before | After |
|---|---|---|
| Python reads take columns (`RowBatch`), and build rows with `zip` and `tuple.__new__` | 44, 61, 40 | 115, 112, 150 |
| The same for the snapshot of a listen, which is kept in one list | 26, 28, 21 | 61, 47, 60 |
| `Transaction.write` makes no function call per row | 40, 60, 39 | 66, 52, 68: within the noise |

`jovial commit` of 2,000 lines takes 1.8 to 2.1 s, one round trip and sync per line. Pipelining cannot keep
its promise to stop at the first failure, and merging lines would give them one timestamp. So the default
stays, and `--concurrency 64` takes 70 to 80 ms.

## Bugs that tests found

- After another session dropped and created a table, a session's cached name still led to the old one
  while it was held. `AcquireHold` held the wrong table, `DescribeCollection` described it, and `Listen`
  failed. These calls now ask the partition whether the collection is dropped.
- The session took its own hold for a long read, although the library already takes one.

## Calls whose cost is not their request

Budgets on request bytes missed three kinds of call. Peak memory of one session, one run each, unoptimized:

| Load | Before | After | Change |
|---|---|---|---|
| 1,000 stalled listens on 12 partitions | 2,574 MiB | 838 MiB | A listen counts as one stream per three partitions |
| 64 listings of 150,000 collections | 659 MiB | 190 MiB | Two are built at once |
| 500 concurrent view creations beside 1,000 views | 774 MiB | 134 MiB | Eight run at once |

Evicting slow listens cannot bound the first: all of them fetch their pages before any is known to be slow.
Descriptions are charged and not queued, because a queue would let one failed partition delay every tenant.

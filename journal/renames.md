# Renames and swaps

## Problem

A commit never calls the catalog: a client caches the id of each name, and a partition knows only ids. A drop is safe under that, because the old id refuses
writes. After a swap both ids are alive, so a cached name would reach the wrong collection for good, with no error. The prototype in `experiments/` also gave
two answers for one name and timestamp, on a source that was ahead of the present.

## Decision

Each read and write carries a *name version*, which the partition compares for equality. `catalog/renames.rs` has the protocol. The options below were judged by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| How a cached name is refused | A version for each collection. A commit has none until a collection is renamed, so it costs one byte for each part and each read target | A watch of the catalog, which a paused client misses. Leases on names, which delay each swap and renew 15,000 names. New ids, which holds and views would not follow |
| The refusal | `Moved`, as for a move. Every call already looks the collection up and backs off after that, so a handle by id goes on, and one by name waits for the end of the rename | `NotFound` from the partition, with a value for "any version". Views would have sent that value under cluster version 5 too |
| What the layers above see | A drop: `NotFound`, and `is_dropped` in a description. Sessions, the command line and watches needed almost no change | A new kind of error |
| The number of catalog entries | Two. The partitions log the change at different timestamps, and only the catalog can compute the higher | One. Between the two timestamps a name would have two answers |
| The value of a version | The catalog's version, which skips ahead in a recovery | A counter, which a recovery can repeat for another name |
| Earlier times under a reused name | The client refuses them unless it has the history version, which does not change | Raising the since and the history version, as `history-identifiers.md` had planned. That ends holds and savepoints, and restarts each dependent view |
| The combined version of a resume point | Mixes in the name version, since the exclusive or of two swapped versions is unchanged | A list of versions |
| Write handles | Fenced, except those that a view's replicas share. An append needs no new field | Following the collection, as in the prototype. A writer of `orders` would go on with the table that was swapped out |
| The names in view definitions | Left as they were, and looked up by id for display and backups | Rewriting the rows, which cannot be atomic with the catalog |

## Invariants

Release 0.6.0 checked names in reads and commits, and patched the other calls one by one. Testers then found a fault in most of those. These rules replace the patches.

| Invariant | Where it is enforced | Rejected |
|---|---|---|
| A name has one owner at each timestamp. A collection has its name from `max(created_at, renamed_at + 1)` through its drop or its next `renamed_at` | `find_overlapping_owner` in the catalog's leader: whatever gives a name waits until the previous owner's drop is applied, and a drop waits for a pending rename. It counts the proposals that are not applied | Raising `renamed_at` to the reported time of the drop. That needs a new field, and the time is gone once the catalog has removed the dropped entry |
| An entry that is read after timestamp `T` was issued has the names of `T`, unless its rename is pending | A partition logs a rename above a fresh floor. A reader that needs the names of `T`, as a backup does, waits for the pending ones | Taking `renamed_at` when the rename ends. The catalog still has a state between taking a timestamp and logging it, so readers would wait all the same |
| A call by name is checked where it takes effect | A read, a commit and a hold carry name versions to the partition. A drop, a rename and a savepoint carry them to the catalog. The marks of a drop on view definitions name the collection that they depend on, and are removed if the catalog refuses the drop | A description after each hold, which doubles its requests. A "being dropped" state in the catalog, which a crashed caller would leave behind |
| A picked time is one at which the handle had its name | `Collection::is_before_name`, for freshest reads and holds | Refusing such a call as `compacted`, although a later time will be readable |
| Nothing orders a name's owners by id | `find_dropped_collections` ranks them by history version and by interval | |
| A hold belongs to a collection, and no call under one name changes the hold of another | The control API keeps a `ReadHold` for each further name of a collection. In Rust, where handles are equal by id, the hold passes to the newer name. A hold moves between sessions by id | Refusing the second name, which leaves a controller no way to follow a rename without an unheld moment. The minimum of several timestamps in one entry, which the lags and the limits would each have had to repeat |

## Traps

- A transaction merges its rows by id. After a swap, a session can have the stale `a` and the fresh `b` as handles of one collection, and the partition would have seen only
  one of the two versions. Transactions, batches and the substitution of history versions now keep the older handle, or refuse the mix.
- A recovered catalog dropped the older of two collections with one name, since a creation proves a drop. Half of a swap looks the same, so it now renames one.
- A drop takes ids from the cache, so the catalog checks name versions too.

## Tests

`order_each_use_of_a_name_among_swaps_moves_and_failovers` has ten clients with their own caches commit, upsert, stream and read by name during 24 swaps across two
partitions, three moves and three killed leaders. Each result must be that of the collection that had the name at its timestamp. The simulator's `names` profile checks the invariants above under all faults.

## Found by an independent test

- After `drop a` and `rename b a`, a savepoint of both had one name twice, and gave the renamed table's history version for it. A read at its since returned the wrong
  table. The collection that had the name first now wins, and the lookup of dropped collections counts a name from its rename instead of the creation.
- Name versions seemed to only rise. A forced recovery that loses a swap lowers them, and a handle from before it waited for the partition to catch up for ever.
- The repeat of a commit with an idempotency key looked for losses by the names in its record, so it skipped a renamed table. It now checks the tenant's renamed tables too.

## Open

- In release 0.6.0, six swaps on three idle nodes took 62 to 478 ms, which followed the phase of the 500 ms `REPORT_INTERVAL`. A partition now reports a rename at once.
- A held table that is swapped out is readable only under its new name. Reading it under the former one would need the catalog to keep former names.
- The cost for the main job was not measured. Without a rename, it is one byte and one comparison for each read target, and one byte for each part of a commit.
- On one intermediate commit, `commit_beside_a_slow_node_with_a_timeout_of_300_ms` failed at seed 6, with a wait of at least 5 s. It passed after a rebase, with no fix. The
  simulator renames nothing, so the larger messages may only have changed the schedule. The cause was not found.

# Savepoints

**Problem.** A hold ends 20 s after its process. A sink that is down for longer loses its position and needs a new snapshot, and the only remedy was a
retention as long as the longest outage, for every reader and all the time.

| Option | Verdict |
|---|---|
| A lease with a long duration, and ordinary holds | It would inherit the rules for moves and gaps. But a lease's token and sequence numbers belong to one process, and a savepoint is advanced by any. Not built |
| A named hold in each partition | Creation and expiry would span partitions without a coordinator. Not built |
| **An entry in the catalog, and each collection's lowest savepoint in its placement** | Chosen, as in the [prototype](../experiments/unreleased-features/README.md). A move and a new leader get it with the placement, and compaction reads one more field |

The cost is one catalog entry a second while any savepoint exists, which logs the elapsed monotonic time, and a catalog version for each advance.

## What differs from the prototype

- **Gaps.** The prototype refused an append that skipped a collection's lowest savepoint, and advanced without a hold. So any higher savepoint could end up in a gap,
  as in [gap-under-downgraded-hold](bugs/gap-under-downgraded-hold.md). A creation and an advance now take an exact hold, and wait until every
  source has passed the timestamp. The partition then needs no rule for gaps. The hold alone was the first attempt, and failed
  `advance_only_to_a_time_that_a_source_cannot_skip`: above an ordinary source's upper it is granted at once, and prevents the gap only while it lasts.
- **History versions** are stored, for tables too. They never change, so an advance after a forced recovery of the partition is refused.
- **A forced recovery of the catalog** can undo an advance or a drop. Dropping all savepoints would release history that their owners still need, as in
  [recover-loses-live-hold](bugs/recover-loses-live-hold.md). They go on holding, and are marked as outdated.
- **Ownership.** The catalog requires that `TENANT/NAME` holds only that tenant's collections. So a listing needs no redaction, and a gateway with an old catalog cannot admit another tenant's id.
- **An advance names its collections,** so it cannot move a savepoint that was created again on others, where its timestamp was not checked.
- **Backups omit them.** The prototype restored savepoints whose timestamps were unreadable.

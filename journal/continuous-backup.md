# Continuous backup

It has to trail 15,000 collections by under 2 s, restore any timestamp exactly with the catalog of that time, and never stop
compaction for long. The design is that of `experiments/unreleased-features`, on history versions instead of name versions.

| Question | Choice | Rejected |
|---|---|---|
| How to get the updates | Pick a timestamp, read the catalog's changes, describe every collection, and read the updates of those whose `last_write` has moved | One listen on everything is held back by the slowest source, ends at every drop, and has no metadata |
| When to describe | Poll one collection of each partition until it has closed the timestamp, then describe all | The prototype slept for 500 ms, with a segment each second. It trailed by 1.7 s at the median and 2.3 s at most, under a smaller load |
| Collections that live for less than a segment | A catalog watch holds each new one at once | Deferring deletions in every round never lets the store delete anything |
| Surviving a crash | Savepoints with a time to live, beside the lease's holds | Holds alone last 20 s, which is less than a reboot |
| How many savepoints | One for each 1,024 ids, and one refresh for each segment | An advance rewrites the catalog entry of each collection. One savepoint would put 15,000 entries into the change feed at once, which resets it at 16,384 |
| A recovery that loses a creation | The interval is uncovered from the last segment, for every collection that the recovery names | At first it began at the collection's creation. The partition repeats a lost creation after the recovery, so a restore in between omitted the table |
| Replacing a savepoint | Create under a second name, then drop | At first it dropped and then created. A table dropped in between failed the create, which left 1,024 collections without a savepoint for 5 s. Two of three runs with faults and about a drop a second met that |
| Bounding the hold | A run that starts more than `--max-hold` behind holds only that much, and a stalled run starts again | A timer within the run does nothing against a supervisor that restarts it on a full location |
| Bounding a restore | Bases, written beside the segments from holds of their own | A base in place of a segment stops the upper for as long as the copy takes |
| Restoring | Sort and consolidate into an ordinary backup in a temporary directory | Replaying the updates into the store writes all history again, and cannot be resumed by prefix |
| Two writers | A manifest is created only if its index is free | An election belongs to one cluster, and a location can be shared by two |

The rejected options were judged by reasoning, except where they have numbers. The polling and the interval of 750 ms were measured only
together: 0.95 to 1.11 s at the median, and 1.49 s at most.

`capture/` knows no storage format. Both kinds of backup build their records with the same functions (`SourceFrontiers`, `convert_views`,
`complete_records`), because the prototype's copies had lost the fixes for future gaps and stopped views.

## Changes from the prototype

- A collection without updates since its last segment stays continuous, however far it is compacted. Otherwise a restart copies every idle one again.
- A view's first append skips the times before its hydration. The prototype's rule would call them uncovered, for the whole tenant.
- A backup of one tenant records which collections of the others exist, so that a view whose input there was dropped stays stopped.

## Check under load

During `brief.toml`, the backup was killed, and restarted after 3 s. An ordinary backup was taken 3 s later, and the continuous one was
restored at its timestamp into another cluster. All 9,001 tables had the same checksums. So had the 4,826 sources that had the same upper in both.
The other 1,174 lagged, and the two backups had seen different uppers of them, so they were not compared.

## The last write of a killed run

The server can complete a killed run's manifest after its successor's listing. A dead writer can add only the index after the last one that it saw. So a run
that loses its first manifest reads the position again, once. Of two live writers, one still loses a second time, and exits.

# A running continuous backup kept all history

**Found by** a tester of the backup's scoped savepoint, before its release.

**Symptoms.** The backup printed uppers, but no collection was compacted, also beyond `--max-hold`. It took one pause beyond its lease, or `--max-hold` of at most 20 s.

**Causes.** Segments need no lease, so only a base noticed that it was fenced. That failure was a warning, and skipped the savepoint's advance. And a renewal,
which only restarts the time to live, reset the timer of the advances.

**Fix.** A fenced lease restarts the backup, the savepoint advances even if a base fails, and advances have their own timer.

**Tests.** `test_release_history_after_pause_of_backup` and `test_release_history_with_short_max_hold`.

**Cost.** None.

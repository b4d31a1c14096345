# A table that is rewritten during a snapshot stays empty

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** The store had 1 of 1,001 rows.
- **Cause.** A rewrite or a truncation makes a table empty for an older snapshot, and each table was locked only when it was read.
- **Fix.** All cursors are declared first. The snapshot starts again if a file or the catalog changed before that. DDL on any published table now waits for the whole snapshot.
- **Test.** `copy_table_that_is_rewritten_before_snapshot_locks_it`.

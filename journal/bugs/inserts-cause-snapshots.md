# Inserts and truncations that keep the replicator in snapshots (partly open)

A tester of the PostgreSQL replicator found all four. The open ones are in tests/postgres/known_issues.rs.

| Trigger | Cause | State |
|---|---|---|
| A root's primary key is not valid yet, on PostgreSQL 18 | The log marks its columns, and the definition does not | Fixed at no cost: the marks are compared only if changes use the key. `insert_without_snapshot_under_root_whose_key_is_not_valid` |
| A root has a column list, and a partition other column numbers | pgoutput describes the partition with the root's numbers, which hides columns of its key | Open. To ignore that description would miss a replica identity that one transaction changes and restores |
| An unlogged root has logged partitions, before version 18 | The publication does not list it, but the log has its changes | Open, and not tried |
| A table is truncated without a pause | A snapshot locks its tables after the slot exists, and then finds a truncation | Open. By PostgreSQL's design, an earlier lock would deadlock: the waiting truncation has a transaction id, and the slot's creation waits for it. Not tried |

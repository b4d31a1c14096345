# The replicator continues on a restored server

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** After PostgreSQL returned to a copy of its volume, the store kept 5,000 rows that were gone, and skipped 4,000 new ones.
- **Cause.** A position was a log sequence number, which another history uses again.
- **Fix.** A position names a transaction, which must be [decoded again](../postgres-replicator.md#history). It costs a heartbeat every 10 s while idle, and one snapshot after the upgrade.
- **Test.** `distinguish_restored_server_from_restarted_one`, `replace_position_of_release_0_6_0`.

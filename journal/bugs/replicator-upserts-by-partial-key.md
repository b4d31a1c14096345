# The replicator upserts by a part of the key

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** With a generated column in the primary key, one insert left 1 of 101 rows. On PostgreSQL 18, a published generated column caused a snapshot for each transaction.
- **Cause.** Any published part of the key counted as unique, and generated columns were assumed never to be published.
- **Fix.** A key counts only if it is published whole. From version 18, the publication decides about generated columns.
- **Test.** `follow_unusual_names_and_keys_without_snapshots`.

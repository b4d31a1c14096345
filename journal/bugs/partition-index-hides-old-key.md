# The replicator trusted the key of a partition that did not have it

**Found by** a tester of the rewritten replicator. Release 0.6.0 has both forms.

**Symptoms.** Five rows became one when a partition backed the root's key with a deferrable unique constraint. And a row kept its old key when a partition's
replica identity was, for one transaction, an index of a generated column.

**Causes.** Only a deferrable *primary* key counted as deferrable. And PostgreSQL 15 omits generated columns from a relation's message, so that identity looked like none.

**Fix.** Any deferrable index of a partition makes the replicator use whole rows. An index identity without columns counts as a change of the definition, which takes a snapshot.

**Tests.** `keep_rows_of_partition_whose_key_index_is_deferrable` and `follow_partition_whose_identity_is_briefly_a_generated_column`.

**Cost.** A partitioned table with a deferrable index on other columns needs `REPLICA IDENTITY FULL` too, or each update takes a snapshot.

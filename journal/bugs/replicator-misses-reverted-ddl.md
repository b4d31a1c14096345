# The replicator misses DDL that is reverted between two polls

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** Writes to a detached partition, an unpublished root, an unlogged table or a table in another schema never arrived. A dropped partition left its rows.
- **Cause.** The poll compared present values, and unknown partitions in the log were ignored.
- **Fix.** The version hashes the `xmin` of each catalog row that decides what is published, and an unknown partition causes a snapshot. So does the truncation of an unlisted table without a TOAST table.
- **Test.** `follow_changes_of_catalog_that_are_reverted_while_stopped`, `show_only_states_of_origin_after_table_is_attached_and_detached`.

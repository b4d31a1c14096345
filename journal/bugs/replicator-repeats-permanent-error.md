# The replicator repeats an error for ever

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** A large row stopped it even after its deletion, and so did a restored table of the stream. It did not notice a swap while idle.
- **Cause.** Only errors in applying a message led to a snapshot.
- **Fix.** `needs_snapshot` decides for every error of the log. An error of the snapshot that would repeat is a refusal with the table.
- **Test.** `continue_after_large_row_is_deleted_and_tables_change_in_store`.

# The replicator accepts tables that it cannot follow

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** A renamed table left negative counts in a table with a `regclass` column. An unlogged partition never changed. Two names with dots shared one collection.
- **Cause.** Nothing checked the types, the partitions or the names.
- **Fix.** `check_definitions` refuses each by name.
- **Test.** `refuse_tables_that_cannot_be_replicated`.

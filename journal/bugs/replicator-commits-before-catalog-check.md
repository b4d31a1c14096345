# The replicator commits changes before it has checked the catalog

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** Until the next poll, the tables showed states that PostgreSQL never had. A lock on one table suspended the poll for 20 times its duration.
- **Cause.** The poll ran beside the commits, and called functions that lock tables.
- **Fix.** A query without such locks [precedes each submission](../postgres-replicator.md#catalog), which adds to the lag.
- **Test.** `show_only_states_of_origin_in_random_history`, `wait_for_change_of_publication_that_is_logged_and_not_visible`.

# A sink that moved to a restored cluster missed rows

- **Found by:** a tester of clients and connectors
- **Symptom:** The sink kept a row of the old cluster and lacked one of the new, with no snapshot and no error.
- **Cause:** A listen of tables had no history version, so its upper was a bare time, which both clusters had.
- **Fix:** Every listen reports a version, in every interface, and a sink without one starts with a snapshot. Cost: one request at
  the start of a listen of tables, and one snapshot for each sink of tables at the upgrade.
- **Test:** `replace_database_when_another_cluster_has_the_timestamps_of_its_table` in `client/sinks.rs`.

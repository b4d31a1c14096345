# A sink emptied and reloaded its database while its view had failed

- **Found by:** a tester of clients
- **Symptom:** About 30 snapshots in 15 s, so the database was mostly incomplete.
- **Cause:** The freshest snapshot of a failed view precedes its open gap, and the listen then meets the gap again.
- **Fix:** A sink takes no snapshot of its own history below its resume point, and tries again each second. Cost: up to 1 s more
  after the view recovers.
- **Test:** `keep_database_until_a_time_after_the_gap_is_readable` in `client/sinks.rs`.

# A backup kept a swap that a forced recovery had lost

- **Found by:** a tester of backups
- **Symptom:** Every later restore exchanged the rows of two tables, or omitted one.
- **Cause:** A listing only added names, and the higher id won if two collections had one name.
- **Fix:** A listing replaces the names. A restore that needs a name with two owners is refused.
- **Test:** `refuse_only_the_interval_that_a_forced_recovery_lost`.

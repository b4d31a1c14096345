# A forced recovery drops a collection that moved twice

- **Found by:** a tester of recovery
- **Symptom:** With one node down, a table moved twice. Both destinations lost their other disks, and `recover quorum` dropped the table.
- **Cause:** `finish_moves` overwrites a `former_owner` that has not been released.
- **Open.** No fix has been tried, and it has no test. The catalog could keep the older owner, or refuse the second move.

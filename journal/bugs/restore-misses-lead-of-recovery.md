# A restore repeats the timestamps of a forced recovery (open)

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** After a backup and a `recover quorum --min-timestamp` an hour ahead, `init --from-backup --trust-clocks` on new machines stepped back by 3,588 s.
- **Cause:** The flag vouches for the clocks, but a recovery also puts the timeline ahead. With `--trust-clocks` it leads by 6.7 s, and the restore's margin is 5 s.
- **Why it is open:** No fix has been tried.
- **Test:** `test_restore_above_bound_of_forced_recovery`

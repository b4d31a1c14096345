# A backup during a swap had the former names

- **Found by:** a tester of backups
- **Symptom:** A read at the backup's timestamp gave another table's rows than the backup.
- **Cause:** A rename takes effect at a timestamp before its end, and the backup took the names of a pending one for final.
- **Fix:** Both kinds of backup follow the feed until the renames that were pending have ended. Cost: they wait for those.
- **Test:** `wait_for_a_pending_rename_in_an_ordinary_backup`, and the random test in `continuous_backup`.

# Two backups shared their savepoints

- **Found by:** a tester of backups, and a review of release 0.6.0
- **Symptom:** With the same path on two machines, one advanced the other's savepoints, whose outage was then a gap.
- **Cause:** The name was a hash of the location's text.
- **Fix:** It also has an id that the manifests keep, which is that of the first lease.
- **Test:** `give_each_backup_its_own_savepoint_before_its_first_upper`.

# A renamed table answered for times of a dropped one

- **Found by:** testers of the catalog and of backups
- **Symptom:** A read at the timestamp of a commit to the dropped table lacked the commit. A restore at such a time omitted the renamed table.
- **Cause:** `renamed_at` came from the renamed table's partition, which could log the rename before the other partition logged the drop.
- **Fix:** A rename begins only once the drop is applied, and a drop waits for a pending rename. Cost: while the dropped table's partition is down,
  the rename is `unavailable` instead of completing later.
- **Test:** `control/tests/names.rs`, and the simulator's `names` profile.

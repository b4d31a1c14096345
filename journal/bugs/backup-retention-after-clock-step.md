# A clock step made the retention delete young history

- **Found by:** a tester of backups
- **Symptom:** After a step of an hour, a timestamp that was 11 s old was `compacted` under `--retention 30s`.
- **Cause:** The age of a base was a difference of timestamps.
- **Fix:** Each manifest has the time for which the backup has run, by the monotonic clock. Cost: an outage of the backup does not count, so objects stay that much longer.
- **Test:** `count_neither_a_jump_nor_an_outage_as_elapsed`.

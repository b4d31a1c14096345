# A node gave up its leaderships before it reported its full disk

- **Found by:** not recorded
- **Symptom:** The node had handed over its leaderships, and its status had no reason yet.
- **Cause:** The replicas followed the disk's level at once, and a check every 250 ms set the reason.
- **Fix:** The status and the load report read the level themselves.
- **Test:** `report_unfit_reason_in_first_status_that_shows_full_disk`.

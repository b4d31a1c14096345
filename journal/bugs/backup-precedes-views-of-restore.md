# A backup had a restore's views as plain sources

- **Found by** reading, and listed as a known issue.
- **Shows as** sources that never advance, after the restore of a backup that was taken during another restore.
- **Cause:** a restore defines its views after it has published their outputs.
- **Fix:** `jovial backup` takes another cut while the restore that published a part of it runs and is listed in `system/restores`. After an interrupted restore, the backup has what the store has.
  Defining the views first was rejected: a controller publishes any hidden output that has a definition.
  A continuous backup waits for the restore's record to say when its views were defined, and gives that restore's sources a gap until then.
- **Cost:** one lookup for each backup, and two reads if a restore has ever had views.
- **Test:** `take_no_backup_until_a_running_restore_has_defined_its_views`, `test_restore_view_at_time_of_its_publication`.

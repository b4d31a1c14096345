# A repeated S3 backup succeeded, and the restore gave the first run

- **Found by:** a tester of backups
- **Symptom:** A table was dropped between two nightly runs. Each exited with 0, and the restore had the rows of the first night.
- **Cause:** The gap of the deleted table ended above the only segment of the run. The writer reported the upper anyway, and the restore stepped back over gaps in silence.
- **Fix:** An upper is reported only if nothing has a gap just below it, and a run ends only after such an upper. A restore without `--at` never goes below the last reported upper. Cost: such a run writes a second segment.
- **Test:** `restore_the_latest_single_run_although_a_table_was_deleted_before_it`.

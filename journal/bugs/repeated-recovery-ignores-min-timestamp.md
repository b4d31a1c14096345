# A repeated `recover quorum` ignored `--min-timestamp`

- **Found by:** a tester of the fixes for recovery. No release has the option.
- **Symptom:** The survivor was killed just after the forcing. The repeated command succeeded, and the next commit was an hour below the bound.
- **Cause:** The forcing was durable and the bound was not. The repeat found nothing to rebuild.
- **Fix:** Before it resumes the partitions, the command fails unless the timeline is above the bound.
- **Cost:** If the first command had no bound, the operator must wait for that time or set the clocks forward. A crash
  [no longer loses it](crash-loses-min-timestamp.md).
- **Test:** `fail_a_repeated_recovery_whose_timeline_is_below_the_given_timestamp`

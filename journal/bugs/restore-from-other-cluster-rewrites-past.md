# Another cluster's backup changed the past of a name

- **Found by:** not recorded. It was a known issue, with a test that was expected to fail
- **Symptom:** A source was dropped, and another cluster's source of that name was restored. A past time then showed the backup's rows.
- **Cause:** A restore took a source to continue the history of its name unless `--as` had renamed it.
- **Fix:** A backup with another cluster id, or with none, leaves a gap up to the restore if this cluster may have used the name.
  A hidden collection, as an interrupted restore leaves, no longer counts as a use.
- **Cost:** A second restore of a source from the same foreign backup also has the gap, since the first may have been written to.
- **Tests:** `refuse_the_past_times_of_a_source_that_is_restored_from_another_cluster`. Against too wide a gap,
  `keep_the_past_times_of_a_source_whose_interrupted_restore_is_repeated`.

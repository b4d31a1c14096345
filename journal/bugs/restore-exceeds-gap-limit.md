# A quick restore of a source with 1,024 gaps failed

- **Found by:** a tester of backup and restore, from the code
- **Symptom:** The restore failed with "too many gaps" if it appended them all between two compactions.
- **Cause:** A restore adds a gap below its snapshot, which counts towards the limit until compaction removes it.
- **Fix:** The restore waits for that compaction before it appends the last gap.
- **Cost:** About a second for each source that has a gap after the backup's timestamp.
- **Tests:** `restore_the_maximum_gap_count_while_a_hold_delays_compaction`.
  Without the fix, `restore_a_source_with_the_maximum_gap_count` fails only if no compaction runs during the load.

# A source was unreadable after `init --from-backup` and `restore`

- **Found by:** a tester of the fixes for replaced sources. It was a regression of [an earlier fix](restore-from-other-cluster-rewrites-past.md), and was never released.
- **Symptom:** Every restored source that follows the timeline refused all times below its upper, and a repeated restore failed as `compacted`.
- **Cause:** `init --from-backup` skips collection ids. The catalog took them for ids that lost entries had used, so every name counted as used in this
  cluster and got a gap. And a repeat compared the rows without reading gaps, unless the backup itself had one.
- **Fix:** The catalog records how many ids it left to the earlier cluster. A comparison of a source always reads gaps. The gap stays for a
  name that was used, and for every name after a forced recovery of the catalog, whose lost entries may have used any.
- **Tests:** `read_a_lagging_source_after_init_from_backup_and_repeat_its_restore`, `repeat_the_restore_of_a_source_whose_past_times_are_refused`
  and `mark_restored_names_as_recent_only_if_this_cluster_may_have_used_them`.

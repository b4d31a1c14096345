# After a plain `init`, a collection that preceded the first restore had no ahead interval

[History identifiers](../history-identifiers.md) have since replaced the intervals, and closed what is called open below.

- **Found by:** a review of [the fix for `init --from-backup`](creation-before-first-restore-lacks-ahead-interval.md)
- **Symptom:** A new cluster created a collection with the name of the old cluster's closed source. It answered without a history version at the
  times that the source had answered for in advance, even after a restore of the old cluster's backup.
- **Cause:** The catalog gave a collection the interval of its name only at its creation.
- **Fix:** A restore also gives the intervals to the collections that were created after the backup and before the first restored one. A collection that
  is older than the backup served beside the source, so it is no successor. A later one may be the source's own copy.
- **Cost:** Those collections need their history version in the interval, even if the backup is from an unrelated cluster.
- **Tests:** `apply_the_intervals_of_a_backup_to_collections_that_precede_the_first_restore`,
  `apply_no_interval_to_a_restored_source_or_to_one_that_is_older_than_the_backup`
- **Open:** Until a restore, the cluster has the same inputs as one that replaces none, which must answer. So no fix is possible there.
  `refuse_a_time_that_a_replaced_cluster_answered_in_advance_before_any_restore` is expected to fail. A restore that is refused as `already_exists`
  promises to change nothing, so it does not count. The client enforces an interval, so one that resolved the collection before the restore answers until
  it resolves it again: `refuse_a_time_of_a_restored_interval_through_an_earlier_handle` is expected to fail. A check in the partition was not tried.
- **Also open:** Exploratory testing of restores showed that a second backup's intervals miss a collection that was created after the first restore.
  `apply_the_intervals_of_a_second_backup_to_a_collection_that_follows_the_first_restore` is expected to fail. Marking every collection that no restore
  published was considered and not built: an interval ends relative to the present, so each repeat of a restore would refuse more times of live collections.
  A collection [from 0.4.0 or earlier](restore-marks-copy-of-earlier-release.md) gets no interval either.

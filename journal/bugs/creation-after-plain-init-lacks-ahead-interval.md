# After a plain `init`, a collection that preceded the first restore had no ahead interval

[History identifiers](../history-identifiers.md) have since replaced the intervals, and closed what is called open below.

- **Found by:** a review of [the fix for `init --from-backup`](creation-before-first-restore-lacks-ahead-interval.md)
- **Symptom:** A new cluster created a collection with the name of the old cluster's closed source. It answered without a history version at the
  times that the source had answered for in advance, even after a restore of the old cluster's backup.
- **Cause:** The catalog gave a collection the interval of its name only at its creation.
- **Fix:** A restore also gives the intervals to the collections that were created after the backup and before the first restored one. A collection that
  is older than the backup served beside the source, so it is no successor. A later one may be the source's own copy.
- **Cost:** Those collections need their history version in the interval, even if the backup is from an unrelated cluster.
- **Tests:** `refuse_future_time_of_earlier_history_after_each_replacement`, `answer_for_no_time_before_a_plain_init` and
  `read_the_present_of_restored_and_older_sources_without_a_history_version`
- **Open:** Until a restore, the cluster has the same inputs as one that replaces none, which must answer. So no fix is possible there.
  A restore that is refused as `already_exists`
  promises to change nothing, so it does not count. The client enforces an interval, so one that resolved the collection before the restore answers until
  it resolves it again. A check in the partition was not tried.
- **Also open:** Exploratory testing of restores showed that a second backup's intervals miss a collection that was created after the first restore.
  Marking every collection that no restore
  published was considered and not built: an interval ends relative to the present, so each repeat of a restore would refuse more times of live collections.
  A collection [from 0.4.0 or earlier](restore-marks-copy-of-earlier-release.md) gets no interval either.

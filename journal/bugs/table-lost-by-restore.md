# A table that the backup lacked answered for the old cluster's times

- **Found by:** a tester of the operator's tools
- **Symptom:** After plain `init` and `restore`, such a table returned no rows at an old timestamp, and passed an
  old precondition.
- **Cause:** Only `init --from-backup` told the catalog of an earlier cluster.
- **Fix:** A backup has its cluster's id. A restore into another records its time in the catalog, and every later
  collection starts there. Cost: a new source cannot be read at times before that restore.
- **Test:** `refuse_the_old_clusters_times_in_a_table_that_the_backup_lacks` in `tests/restores.rs`.

# A third cluster's backup repeated a metadata version of the replaced cluster

- **Found by:** a review of the fix for repeated metadata versions
- **Symptom:** After `init --from-backup`, a restore of a third cluster's backup gave `acme/orders` the version that it had in the replaced
  cluster, with other metadata.
- **Cause:** The new cluster took every other cluster's backup to be from the one that it replaced.
- **Fix:** `init --from-backup` writes the backup's cluster id and timestamp to `system/restores`. A restore from any third cluster treats
  every name as used.
- **Cost:** Its collections get new metadata versions, and the times of its sources before the restore are refused. A backup of 0.4.0
  names no cluster, so it and a later backup of the same cluster count as two clusters'.
- **Limit:** Two backups of 0.4.0 or earlier count as one cluster's.
- **Tests:** `assign_a_new_metadata_version_under_a_name_that_only_a_replaced_cluster_used`,
  `keep_a_closed_source_and_raise_its_metadata_version_across_two_replacements`

# A restore under a used name repeated a metadata version

- **Found by:** exploratory testing of the manual and the operator's tools
- **Symptom:** `staging/orders` had version 1 and was dropped. `restore --as staging`, or a restore of another cluster's backup, gave the
  name version 1 with other metadata. A commit and a `set-metadata` that required the old version succeeded.
- **Cause:** The restore sent the saved version whatever had the name before. It considered a predecessor only for a source's times.
- **Fix:** One test for an unrelated predecessor decides both. With one, the metadata gets the version that follows the collection's history
  version, as after a re-creation. It is still sent as `RestoreMetadata`, since `SetMetadata` has a limit per partition that a backup may exceed.
- **Cost:** Such a collection does not keep its saved version, so a caller that has it gets one `conflict`. That includes a collection
  that is dropped and restored from a backup of 0.4.0, which names no cluster.
- **Limit:** After a plain `init`, a cluster does not know which one it replaced, so a third cluster's backup can repeat a version of that
  one. The two cases have the same inputs, and a backup of the replaced cluster must keep its versions.
  [`init --from-backup` distinguishes them](third-cluster-backup-repeats-metadata-version.md).
- **Test:** `assign_a_new_metadata_version_to_a_collection_that_is_restored_under_a_used_name`
- **Later:** [History identifiers](../history-identifiers.md) ended that limit: only a restore into its own cluster and name keeps a version.

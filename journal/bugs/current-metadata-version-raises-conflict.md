# Python gives up on a plan that looks its metadata version up

- **Found by:** a tester of this release's fixes
- **Symptom:** `read_then_write` raised `ConflictError` after a conflict on a key and then one on the metadata.
- **Cause:** It took two attempts with one version for two with a stale version, though the version was current in the first.
- **Fix:** It raises only for a version that it had found stale before the attempt.
- **Test:** `test_repeat_plan_whose_metadata_version_becomes_stale_after_key_conflict`

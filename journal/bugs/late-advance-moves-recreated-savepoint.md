# A late advance moved a savepoint that was created again

- **Found by:** the review of [late copies](../late-copies.md)
- **Symptom:** After a drop and a creation at an earlier timestamp, a delayed copy of `AdvanceSavepoint` released the new savepoint's history.
- **Cause:** Each copy became a catalog mutation with an idempotency token of its own.
- **Fix:** The dry run returns a token as `advance_id`, and every copy uses it. The catalog applies a token once, and refuses one whose outcome it may have evicted. No stored format changes.
- **Cost:** Python makes the dry run also for an advance to a given timestamp.
- **Test:** `test_keep_recreated_savepoint_despite_late_advance`

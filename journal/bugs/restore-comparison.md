# A restore compared collections wrongly

- **Found by:** a tester of the operator's tools
- **Symptom:** It skipped a table with another retention and a view that read a dropped table, and refused an
  unchanged `_idempotency`.
- **Cause:** It compared neither retentions, compute clusters nor the ids of inputs, and only the backup's keys have
  `committed_at`.
- **Fix:** `comparison.rs` compares all three, ignores that field, and names the difference.
- **Test:** `refuse_to_skip_a_collection_with_another_retention_or_a_dropped_input` and
  `restore_a_table_beside_unchanged_keys_and_keep_the_quota` in `tests/backup.rs`.

# After a forced recovery, a repeated keyed commit or import applied twice

- **Found by:** a tester of replaced histories
- **Symptom:** The key's partition was rebuilt and the table's was intact. `GetOutcome` said not committed, and the repeat doubled
  the row.
- **Cause:** Only a record that had survived was checked.
- **Fix:** An unknown key, or an import without progress, is `compacted` for a table that shared a commit with the lost interval,
  unless the caller shows that it is new. [lost-keys.md](../lost-keys.md) has the options and the cost.
- **Test:** `refuse_unknown_keys_and_imports_whose_rows_a_recovery_may_have_kept_alone` in `lost_history.rs`.

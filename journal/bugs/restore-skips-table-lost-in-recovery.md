# A repeated restore succeeded with an empty table

- **Found by:** a tester of backup and restore
- **Symptom:** A restore deferred a view and asked for a repeat. A forced recovery lost a restored table's rows, but not `system/restores`.
  The repeat reported "restored and verified", and the table was empty.
- **Cause:** A row of `system/restores` exempted a collection from the comparison by its id alone, which a recovery keeps.
- **Fix:** The row also has the history version that the collection had before it was verified. A recovery raises that version.
- **Cost:** After a recovery, the repeat also fails with `already_exists` for a table that lost nothing and has later writes. Create the deferred views with `view create` then.
- **Test:** `compare_a_table_in_a_repeated_restore_after_a_recovery_has_lost_its_rows`.

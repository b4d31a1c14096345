# A commit was a duplicate without its rows after an undo by restore and swap

- **Found by:** testers of the manual, of backups and of clients
- **Symptom:** After `restore --as`, a swap and a drop, the repeat of an undone commit succeeded as a duplicate. So did one whose
  table had lost it in a forced recovery, and was then renamed, backed up and restored.
- **Cause:** A key had only names. The session trusted a restore to mark the keys of every restored table, but it marks those of
  the name that it gives. The restore had its own copy of the check, which knew no renames.
- **Fix:** A key records the ids of its tables too, and sessions, streams and restores ask `TableOrigin::find_commit_loss`. For a
  key without ids, the time of the table's rename decides. Cost: about 20 bytes in each key, and a repeat after any swap is
  `compacted`.
- **Test:** `accept_a_claim_only_if_the_table_has_its_commits` in `origin/tests.rs`,
  `report_a_key_as_committed_only_while_its_name_stands_for_the_table_that_it_wrote` in `restores.rs`, and
  `refuse_keys_and_imports_whose_rows_a_recovery_may_have_lost_alone`.

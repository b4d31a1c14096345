# A named stream continued on a table that lacked its transactions

- **Found by:** testers of the manual and of clients
- **Symptom:** After a swap with a table that was restored before the stream began, or after a drop and a create, `jovial commit
  --stream` skipped the lost lines and exited with 0. It did so after any restore if it had nothing to write.
- **Cause:** Only a write checked a table, and only the time of its restore.
- **Fix:** A named stream checks each table once with `find_commit_loss`, and the command checks those of skipped lines too. Cost:
  one request for each table in each opening, and `accepts_loss` after every swap or re-creation, also where the stream never
  wrote the name's former table.
- **Test:** `refuse_table_that_has_taken_the_name_of_a_written_one` in `ordered_commit.rs`.

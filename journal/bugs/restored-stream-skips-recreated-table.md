# A restored stream skipped its lines into a new table

- **Found by:** a tester of backups
- **Symptom:** A stream's table of data was dropped before a backup, and created again in the restored cluster. `commit --stream` exited with 0, and the table had one of three lines.
- **Cause:** The stream trusts the catalog to know whether a name was in use, but a backup has no dropped names.
- **Fix:** A restore into another cluster, or under another name, marks the stream's metadata. Every name that a table gets afterwards then counts as reused, until an opening
  accepts the loss. The mark is an id that no table has, so release 0.6.0 reads it, and streams that it restored are unaffected.
- **Rejected:** Saving the dropped names. The catalog keeps only an approximate set, and no request returns it.
- **Cost:** Such a stream needs one `accepts_loss` before it writes a table that is really new.
- **Tests:** `refuse_new_table_only_if_the_catalog_lacks_the_history_of_a_restored_stream` and `test_refuse_restored_stream_on_recreated_table`.

# A staged transaction counted its tables twice

- **Found by:** testers of the client library and of the session API
- **Symptom:** 6 MB over 3,000 tables was refused with `collection_count=6000`.
- **Cause:** Staged rows and rows in the request were added up.
- **Fix:** The limit counts distinct tables.
- **Test:** `count_a_table_with_staged_and_buffered_rows_once` in `tests/client/large_writes.rs`.

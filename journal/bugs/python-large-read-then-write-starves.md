# Python's `read_then_write` starved on large targets

- **Found by** a tester of the clients.
- **Symptom:** with a target of 400,000 rows, one of which changed 20 times a second, the call raised `ConflictError` after 30 s and about 50 attempts.
- **Cause:** each repeat read and decoded all rows inside a turn of 250 ms. The session's API had no way to read less.
- **Fix:** `ReadRequest.updates_after` returns only the updates, and `RowBatch.target_index` says which target they belong to. The client merges them
  into its last snapshot, and keeps an attempt's hold until the next has read. It reads the contents again if the updates are compacted, or if the session ignores the field.
- **Rejected:** renewing the turn during the read. Other writers would wait for all of it, and a larger target would still starve.
- **Test:** `test_repeat_plan_on_exact_rows_after_reading_only_updates`.

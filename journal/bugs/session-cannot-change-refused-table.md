# A session could not drop or rename a table that a forced recovery had refused

- **Found by:** a tester of sessions
- **Symptom:** `DropCollections` timed out even with `force`. So did Python's rename and swap, since [they have `issued_at`](late-call-without-timeout.md).
- **Cause:** The drop checked its cached names, and the others the time of the name, with a description, which the partition refuses.
- **Fix:** The drop checks its names in the catalog. A rename or a swap that is under 1 s old goes on without the description after 1 s of that refusal, as a drop does. A silent partition is awaited: a first version passed that too, and a tester showed a late swap that undid its repeat.
- **Cost:** Counted: a request to the catalog in place of one to each partition, and 1 s for a call with `issued_at` on such a table.
- **Test:** `test_rename_and_drop_refused_table_through_session`

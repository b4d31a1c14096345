# A plan with 4,096 targets could not upsert into several tables

- **Found by** a tester of the clients.
- **Symptom.** Python's `read_then_write` was `invalid`, for too many preconditions.
- **Cause.** The caller's preconditions left no room for those of the upserts, which need one for each table.
- **Fix.** The client then sends fewer, wider ones. After a conflict it checks the caller's exactly, as it does for every commit with changes by key.
- **Cost.** A write between two of the caller's keys causes a repeat. Nothing changes below the limit.
- **Tests.** `check_exact_preconditions_that_leave_no_room_for_upserts` and `test_upsert_several_tables_in_plan_with_most_targets`.

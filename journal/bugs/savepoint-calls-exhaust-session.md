# Calls on a wide savepoint exhausted a session's memory

- **Found by** a tester of the tenants.
- **Symptom.** 900 concurrent `GetSavepoint` calls for a savepoint of 4,096 tables took a session to 2 GiB.
- **Cause.** The request names only the savepoint, so the call was charged 8 KiB, whatever its collections.
- **Fix.** The session asks the catalog for the number of collections, and waits for 2 KiB each from a budget of 128 MiB with tenants' shares.
  The budget is apart from that of reads, since a queue of waiting calls would make reads fail.
- **Cost,** counted: one more catalog query for `GetSavepoint` and `AdvanceSavepoint`. A tenant has four calls on 4,096 tables in progress.
- **Test.** `test_bound_session_memory_for_savepoint_calls`.

# A large upsert starved beside a few inserts

- **Found by** a tester of the core.
- **Symptom.** An upsert of 200,000 keys failed at its timeout beside 5 inserts a second, as `unavailable`.
- **Cause.** Its locks lasted 250 ms, however long its attempts took. Taking them also gave up the locks of the caller's plan.
- **Fix.** `transaction/conflicts.rs` decides on all locks of a repeated commit. They last 250 ms plus four times the slowest attempt, and include the
  targets of a plan that had locked them.
- **Cost.** Writers of those keys wait for one whole attempt. Nothing changes before the second conflict.
- **Test.** `test_commit_slow_upsert_beside_inserts`.

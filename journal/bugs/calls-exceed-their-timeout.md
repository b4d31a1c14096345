# Calls of several steps took a timeout for each

- **Found by** a tester of the grid.
- **Symptom.** With the store down, a truncation, an upsert of 4,097 keys and a lookup of 1,000 names took twice their timeout. When it returned midway,
  any upsert and `hold_timestamp` took up to that.
- **Cause.** Each step took a new deadline, and some went on after an optional step had timed out.
- **Fix.** A call takes one deadline, and runs its steps in that scope: commits, appends by key, reads, holds, savepoints, lookups and `join_writer`. Only progress
  extends it: a later page of old rows, a staged chunk or a batch of names.
- **Cost.** A commit whose read has waited through an outage has less time left, so a second fault makes it `indeterminate` sooner.
- **Tests.** `give_all_steps_of_a_call_one_timeout` and `test_end_truncation_by_its_timeout`.

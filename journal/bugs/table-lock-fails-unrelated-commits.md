# The lock of a whole table failed and stalled commits on other keys

- **Found by** a tester of the clients, in the first fix of [a conditional commit beside a bulk load](precondition-starves-beside-bulk-load.md), which locked its tables.
- **Shows as** `conflict` for a fifth of the commits whose keys nobody had changed. Blind writes waited for 4 to 5 s, behind a distant commit with an idempotency key.
- **Cause:** a write that has read a locked range is refused at once, since the lock's owner is about to change it. That does not follow for a whole table.
  And the refusal does not name the table that cannot be checked, so the commit locked tables in vain.
- **Fix:** no commit locks a table for that reason any more. The rule for locks is that of 0.6.0 again, at no cost.
- **Test:** `test_commit_distant_upsert_with_idempotency_key_beside_bulk_load`.
- **Open, as in 0.6.0:** while a plan or a truncation has locked a whole table, a conditional commit on its unchanged keys is a `conflict`.
  `admit_conditional_write_of_an_unchanged_key_to_a_locked_table` is expected to fail.

Letting such a write wait failed three times, because only a conflict makes a client queue for the lock. Testers found each case.

| Attempt | Result |
|---|---|
| Every conditional write waits | Plans on the whole table and a second partition starved for 9 s |
| Only one on a single partition waits | A tenth of the upserts timed out beside plans of 2 s |
| One that has read a part of the table waits, and claims its keys after two aborts | Clients of 0.6.0 starved, which a gate on the cluster version cured. But each true conflict then cost a whole plan: an upsert of the plans' own key took 7.8 s instead of 3.6, and with plans of 3 s, 3 of 7 timed out |

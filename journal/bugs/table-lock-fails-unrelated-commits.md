# The lock of a whole table failed and stalled commits on other keys

- **Found by** a tester of the clients, in the first fix of [a conditional commit beside a bulk load](precondition-starves-beside-bulk-load.md), which locked its tables.
- **Shows as** `conflict` for a fifth of the commits whose keys nobody had changed. Blind writes waited for 4 to 5 s, behind a distant commit with an idempotency key.
- **Cause:** a write that has read a locked range is refused at once, since the lock's owner is about to change it. That does not follow for a whole table.
  And the refusal does not name the table that cannot be checked, so the commit locked tables in vain.
- **Fix:** no commit locks a table for that reason any more. Behind the lock of a plan on a whole table, a write that has read only a part of it waits, and is then checked exactly.
  After its second abort, it claims the keys that it has read too, so that a queue of locks cannot starve it.
- **Failed:** letting every conditional write wait. A plan on the whole table then never had the conflict that makes it queue for the lock, and starved for 9 s.
  Without the claim, another tester saw a tenth of the upserts on one partition time out beside plans of 2 s.
- **Cost:** a write that does conflict learns of it only after that wait. A client of 0.6.0 makes no such claim and would starve, so until the finalization such a write conflicts, as in 0.6.0.
- **Tests:** `delay_conditional_write_behind_the_lock_of_a_whole_table` and `admit_conditional_writes_to_a_table_that_is_always_locked`.

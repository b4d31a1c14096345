# The lock of a whole table failed conditional commits on other keys

- **Found by** a tester of the clients, in the fix that locks a table for a conditional commit beside a bulk load.
- **Shows as** `conflict` for a fifth of the commits whose keys nobody had changed.
- **Cause:** a write that has read a locked range is refused at once, since the lock's owner is about to change it. That does not follow for a whole table.
- **Fix:** such a write waits for the lock, and is then checked exactly.
- **Cost:** one that does conflict learns of it only after that wait.
- **Test:** `delay_conditional_write_behind_the_lock_of_a_whole_table`.

# The lock of a whole table failed conditional commits on other keys

- **Found by** a tester of the clients, in the fix that locks a table for a conditional commit beside a bulk load.
- **Shows as** `conflict` for a fifth of the commits whose keys nobody had changed.
- **Cause:** a write that has read a locked range is refused at once, since the lock's owner is about to change it. That does not follow for a whole table.
- **Fix:** such a write waits for the lock, and is then checked exactly.
  The same tester saw a distant keyed commit lock its tenant's whole table of keys, which stalled the other keyed commits for 5 s. That table is never locked whole.
  A commit on several partitions still conflicts. It is aborted where another waits, and the tester saw plans on a whole table starve for 9 s without the conflict.
- **Cost:** a write that does conflict learns of it only after that wait. The distant keyed commit can time out beside a bulk load, as in 0.6.0.
- **Test:** `delay_conditional_write_behind_the_lock_of_a_whole_table`.
- **Open, and new with that lock:** a distant keyed upsert locks its data table in vain, since it is the table of keys that cannot be checked. Other writes to it wait for up to 3.9 s, against 0.06 before.
  The refusal does not name its table. The lock was kept, because without it a conditional commit beside a bulk load never finishes. Neither this nor the table of keys has a test.

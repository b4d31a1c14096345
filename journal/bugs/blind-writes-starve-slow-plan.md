# Blind writes to several partitions starved a slow plan

- **Found by** a tester of [the fix that lets them preempt it](slow-plans-starve-blind-write.md).
- **Symptom:** with two hot keys, a plan of 1 to 2 s raised `ConflictError` after 30 s in 3 of 13 runs. It had written nothing.
- **Cause:** `is_preempted` compares the write's age with the turn's start, so a transaction could lose each of its turns to a new write.
- **Fix:** the leader remembers preempted turns. The later turns of such a transaction refuse the writes that began after its first request,
  until one of them has been retried for 5 s.
- **Rejected:** letting the oldest always win. A write then waits for whole queues, and 4 of 10 to six partitions timed out. With the limit of 5 s
  added, no write did, but 4 of 120 plans of 1 to 2 s failed, against none of 169 with the fix.
- **Cost:** beside plans of 1 to 3.5 s on six partitions, the slowest blind write took 5.5 s instead of 3.9 s.
- **What remains:** writes that other partitions' turns have delayed for 5 s still preempt every turn. With three callers on each of those six
  keys, 6 of 347 calls timed out, against 6 of 149 before. Their plans took 2.5 s or more. Without the limit, 3 of 167 did, and a write took 9.2 s.
- **Test:** `keep_lock_against_writes_that_other_partitions_delay`.

[Locks](../hot-keys.md) have since replaced turns, and fixed what remained open here.

# A plan of 3 s on two partitions starves

- **Found by** a tester of the fixes.
- **Symptom:** a `read_then_write` with a plan of 3 s read keys of two partitions. The first had blind writes, and the second other plans of 3 s.
  The call raised `ConflictError` after five attempts, and had written nothing. With a timeout of 60 s it committed after 44 s.
- **Cause:** turns are taken in the order of their partitions, and the wait for the second counts against the first one's 4.75 s.
- **Why it is open:** counting from the last grant would block the first key for both plans, 6 s here, and a key must not be blocked for over 5 s.
  A fix must admit writes to the first key during the wait and keep the queue position, which is a new state of a turn. It was not attempted.
- **Test:** `keep_lock_for_plan_after_wait_for_second_partition`.

[Locks](../hot-keys.md) have since replaced turns, and fixed what remained open here.

# `read_then_write` starved although it took its turns

- **Found by** a tester of the core.
- **Symptom:** with no fault, calls failed after their whole timeout in three loads: a commit on two partitions whose key others guard and write,
  callers that each write what the others read, and a hot table that is moved often. The errors said "no reachable leader".
- **Cause:** a turn ended when its commit was proposed, so the retry after an abort had none. A caller whose turn was spoiled went to the end of the queue.
  Two owners that wrote each other's keys both gave way. A leader granted turns on tables that had left it. The timeout's cause came from a request that had no time left to be sent.
- **Fix:** a turn lasts until its commit has a final result, and a dropped `Reservation` ends it. A reservation's number begins with the time of the transaction's first request.
  Queues are in that order, and a commit gives way only to older reservations, on every partition, so the oldest always succeeds. Its abort keeps out the guards of all transactions without a reservation. An older request ends the turn of a commit
  that is being retried, which rules out a deadlock. After a conflict, the lease's next reservation of the same targets inherits the time, so callers of a session keep their position too.
  A caller that overran its turn does not, or slow callers would take all turns. A leader refuses requests for a moved table, and the client follows it.
- **Cost:** a blind write waits for the retries of the turn that it found, up to 5 s instead of 250 ms. A reservation that does not commit costs one request per partition.
- **Tests:** [Locks](../hot-keys.md) have replaced turns. Those of `tests/client/contention.rs`, `let_owner_wait_for_an_older_one_without_deadlock` and `grant_lock_to_the_oldest_request`.

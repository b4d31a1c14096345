# A paused session blocked a hot key for one turn per queued caller

- **Found by** a tester of the commit path.
- **Symptom:** 200 callers of a paused session kept all others from the key for 51 s.
- **Cause:** the leader granted each queued request a whole turn, even after earlier turns of its lease had run out.
- **Fix:** a turn that runs out removes its lease's queued requests for those keys. A live client requests them again.
- **Tests:** [Locks](../hot-keys.md) have replaced turns. `cancel_queued_requests_of_lease_whose_lock_timed_out` and `bound_wait_for_queued_locks_of_paused_caller`.

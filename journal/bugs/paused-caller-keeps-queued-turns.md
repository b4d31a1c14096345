# A paused session caller's queued requests block a key's turns

- **Found by** a review of the fix of [slow-plan-loses-its-turn.md](slow-plan-loses-its-turn.md). The bug is older.
- **Symptom:** a paused caller had one turn of 4.75 s and three queued requests. Blind writes waited 4.8 s, and another `read_then_write` 8.1 s.
- **Cause:** when a turn runs out, the leader cancels its lease's other requests. That lease is the session's, which still runs and requests them
  again with their old priority. If blind writes waited, they are queued again before the pause of 750 ms ends, so each gets a turn and a pause.
- **Why it is open:** the leader cannot distinguish a session's callers, so dropping those priorities would starve the ones that run. A fix
  must track expired turns for each caller in the session.
- **Attempt:** when a turn expired unused, the session requested its connection's other turns on those targets anew, at the end of the queue.
  Beside 16 paused threads and blind writes, another caller's slowest call took 3.3 s instead of 6.1 s, but 14 more took 1.1 s instead of 0.2 s.
  Without blind writes, it waited for all 32 turns of a paused connection, which it did not before. The likely cause is that the leader also cancels
  its request, whose backoff loses to the new ones. The change was discarded. A fix must request no turn for a caller until it is known to run.
- **Test:** `bound_wait_for_queued_turns_of_paused_caller`.

[Locks](../hot-keys.md) have since replaced turns, and fixed what remained open here.

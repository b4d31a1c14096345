# Blind writes to several partitions starve a slow plan (open)

- **Found by:** a tester of [the fix that lets them preempt it](slow-plans-starve-blind-write.md)
- **Symptom:** With two hot keys, a plan of 1 to 2 s raised `ConflictError` after 30 s in 3 of 13 runs. It had written nothing.
- **Cause:** `is_preempted` compares the write's age with the turn's start, and not with the transaction's first request.
- **Why it is open:** No change was tried. Undoing that fix would starve the blind writes instead.
- **Test:** None yet.

# A slow `read_then_write` starved on a hot key

**Found by** a review of the fix of [turn-ends-before-its-commit.md](turn-ends-before-its-commit.md), and by CI on a loaded machine.

**Symptoms.** If the plan took more than 250 ms and others kept writing its keys, every attempt conflicted, and the call failed at its timeout,
in Rust and in Python. It had then written nothing. A slow read or commit had the same effect: on one core with 40 busy loops,
`keep_turn_while_guards_abort_its_commit` lost 181 turns for 58 that committed, and one call planned 22 times.

**Cause.** A turn was renewed while its owner waited for another partition or retried its commit, but not during the read, the plan or the
commit's way to the leader. It ran out, and the writes that waited for it committed first.

**Fix.** After an attempt of 50 ms or more, the library asks for turns that are longer by four times its slowest attempt, up to 4.75 s. Writes
wait for the end of the turn that they found. If it runs out, the next turn begins at most 5 s after its start.
Renewals from a task would have stopped while the plan blocks a runtime's only thread.

A session's caller extends its turn only after the grant, with `ExtendReservation`, or each queued request of a paused caller would get a long
turn. Python does so after a slow plan, and calls `ReleaseReservation` when the attempt ends.

**Cost.** The key's other writers wait for a slow attempt, and up to 5 s for a client that is paused in one. An extended turn takes one more request
for each partition.

**What remains.** A plan of over 4.5 s can starve: it cannot be told from a stuck one, which must not block a key for over 5 s.
See also [plan-on-two-partitions-starves.md](plan-on-two-partitions-starves.md) and
[paused-caller-keeps-queued-turns.md](paused-caller-keeps-queued-turns.md).

**Tests.** `keep_turn_while_a_slow_plan_runs`, `grant_lock_with_requested_timeout`, `bound_wait_for_stuck_owner`,
`test_keep_turn_while_slow_plan_runs`, `test_release_extended_turn_of_failed_plan` and `test_commit_plan_that_outlasts_longest_turn`.

[Locks](../hot-keys.md) have since replaced turns, and fixed what remained open here.

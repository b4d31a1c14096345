# A `read_then_write` with a slow plan starved on a hot key

**Found by** a review of the fix of [turn-ends-before-its-commit.md](turn-ends-before-its-commit.md).

**Symptoms.** If the plan took more than 250 ms and others kept writing its keys, every attempt conflicted, and the call failed at its timeout,
in Rust and in Python. It had then written nothing.

**Cause.** A turn was renewed while its owner waited for another partition or retried its commit, but not while the plan ran. It ran out, and
the writes that waited for it committed first.

**Fix.** After a plan that took from 50 ms to 4.5 s, the caller extends its next turn by four times as much, up to 4.75 s, with one request before it plans again. Writes
wait for the end of the turn that they found. If it runs out, the next turn begins at most 5 s after its start.
Sessions have `ExtendReservation` for this, and `ReleaseReservation` for a plan that fails.

Renewals from a task would stop while the plan blocks a runtime's only thread. A duration in the request for a turn would give a
long turn to each queued request of a session's paused caller. An extension after the grant shows that the caller still runs.

**Cost.** The key's other writers wait for a slow plan, and up to 5 s for a client that is paused in one. Such a turn takes one more round trip.
A plan of over 4.5 s can still starve: it cannot be told from a stuck one, which must not block a key for over 5 s.
As before, each further request that a session's paused caller has in the key's queue gets a turn of 250 ms, and a pause of 750 ms if blind writes waited.

**Tests.** `keep_turn_while_a_slow_plan_runs`, `bound_wait_for_paused_owner_of_extended_turn`, `test_keep_turn_while_slow_plan_runs` and
`test_release_extended_turn_of_failed_plan`.

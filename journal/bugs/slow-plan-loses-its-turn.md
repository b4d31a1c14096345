# A `read_then_write` with a slow plan can starve on a hot key (open)

**Found by** a review of the fix of [turn-ends-before-its-commit.md](turn-ends-before-its-commit.md).

**Symptoms.** If the plan takes more than 250 ms and others keep writing its keys, every attempt conflicts, and the call fails at its timeout.
It has then written nothing.

**Cause.** A turn is renewed while its owner waits for another partition or retries its commit, but not while the plan runs. It runs out, and
the writes that waited for it commit first.

**No fix was tried.** A task could renew the turn during the plan, up to the 5 s of other renewals. But each slow or stuck plan would then stop
the key's other writers for 5 s instead of 250 ms, and that task cannot run while the plan blocks a runtime's only thread.

**Test.** `keep_turn_while_a_slow_plan_runs` is expected to fail.

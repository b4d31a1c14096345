# Steady renewals kept the timeline sealed

**Found by** a tester of the core. With nodes 20 ms apart, draining a voter of the authority stopped all commits for up to 17 s.

**Cause.** The seal and the start of a generation waited until no batch was in flight, which under steady renewals happened only
by chance.

**Fix.** They wait only for each other.

**Cost.** None.

**Tests.** `change_the_timeline_while_batches_are_always_in_flight`.

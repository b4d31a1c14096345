# A healed cut moved the timeline ahead

**Found by** a tester of the core. After a cut of 35 s, timestamps were 17 s ahead of every clock.

**Cause.** A node's first round-trip sample spanned the cut, and half of it was added to each replica's wall clock.

**Fix.** At most 100 ms is added. A clock that is behind is harmless, since stamps are above the floor.

**Cost.** None.

**Tests.** `take_no_outage_for_the_delay_of_a_clock_sample`.

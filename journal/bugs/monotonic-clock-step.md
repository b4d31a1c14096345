# One node's monotonic clock moved the timeline

**Found by** a tester of deployment. A step of an hour stopped commits for over 20 s and left timestamps an hour ahead. A clock of
twice the speed ran away too.

**Cause.** The median of the wall clocks was extrapolated without bound by the local monotonic clock, and the result never goes
back.

**Fix.** The extrapolation ends after 1 s, and new samples are then needed. A correction of the median below 1 s counts as local
drift, and also corrects the lead.

**Cost.** After a pause of over 1 s, the authority waits for one round trip before its next batch. A step of all wall clocks back
by under 1 s stops the clock for that long.

**Tests.** `ignore_a_step_of_the_local_monotonic_clock` and `ignore_a_local_monotonic_clock_of_twice_the_speed`.

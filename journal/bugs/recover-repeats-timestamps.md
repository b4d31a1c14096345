# Timestamps repeated after `recover quorum`

**Found by** a tester of disks.

**Symptoms.** While one node was down, the others restarted nine times, which put the timeline 95 s ahead. After their disks were lost, a
new commit was 17 s below an acknowledged one, and a read at an old timestamp changed its answer.

**Cause.** A recovery resumes 60 s above the survivor's ceiling or the wall clock, and the lead that the survivor had missed had no bound.
By the code, a lead that it knew of was lost too: the timeline keeps running at 90% while the survivor's ceiling stands still.

**Fix.** The authority logs the lead, and a recovery adds it to the clock. While a replica of the timeline is silent, a jump to more than
45 s ahead first waits 11 s, so it adds nothing to the lead. Holding the ceiling back instead would stall for ten times the jump, because
clocks that are ahead only slow down.

**Cost.** Up to 11 s without commits after a restart of the timeline's majority, if another replica is down and the timeline is already far ahead.

**Not covered.** A forward step of most wall clocks that was undone, and that only the lost disks saw, [leaves no trace](recover-misses-clock-step.md) on any survivor.

**Tests.** `resume_above_the_jumps_that_a_survivor_missed` and `resume_above_a_timeline_that_was_ahead_of_the_clocks`.

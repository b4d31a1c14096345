# Timestamps can repeat after `recover quorum` if only the lost disks saw a clock step (open)

**Found by** a review of the fix of [recover-repeats-timestamps.md](recover-repeats-timestamps.md).

**Symptoms.** While one node is down, the others' clocks step an hour forward and back. After their disks are lost, the recovered timeline resumes
59 minutes below a published timestamp. New commits can then be below acknowledged ones, and a read at an old timestamp can change its answer.

**Cause.** The timeline follows the step. A recovery resumes above what the survivor's log and the present clocks show, and neither has a trace of it.

**No fix was tried.** The survivor's state is the same for a step of any size, so no recovery from it alone can be above all of them. The timeline would
have to refuse to follow the clocks while a replica is silent, or the operator would have to supply a lower bound.

**Test.** `resume_above_a_clock_step_that_only_the_lost_disks_saw` is expected to fail.

# Timestamps can repeat after `recover quorum` if only the lost disks saw a clock step

**Found by** a review of the fix of [recover-repeats-timestamps.md](recover-repeats-timestamps.md).

**Symptoms.** While one node is down, the others' clocks step an hour forward and back. After their disks are lost, the recovered timeline resumes
59 minutes below a published timestamp. New commits can then be below acknowledged ones, and a read at an old timestamp can change its answer.
The same happened without any step if the survivor's own clock was behind.

**Cause.** A recovery resumed above the survivor's replica of the authority and the survivor's clock, and used nothing else.

**Fix.** The command also gives it the median of all nodes' clocks, the highest ceiling or closed timestamp on any node, and `--min-timestamp`.

**Cost.** None. At first, [a crash lost the bounds](crash-loses-min-timestamp.md).

**A step of which no node has a trace.** Take runs that are equal until the survivor stops, and in which the others then run for different
times `d`, with right clocks. Their disks are lost, and all clocks are set to one value. The remaining disks and the clocks are now the same in all runs, so
the recovery resumes at the same timestamp, which is too low for a large `d`. Ignoring steps while a replica is silent does not help, since these
runs have none until the end. Only a fixed bound on the timeline while one replica is down would, and it would stop all commits soon after the
failure of any one node. So the bound must come from outside, as `--min-timestamp`. The command [requires it, or `--trust-clocks`](../forced-recovery.md).

It takes a majority of clocks that are ahead at once: [one is not enough](stale-clock-sample-makes-majority.md). The simulator's operator passes the median clock, as the
command does. It passes `--min-timestamp` only if the median was set back from 200 ms before the survivor was cut off, and then gives the median's reading before that step.

**Tests.** `resume_above_lost_timestamps_although_the_clock_of_the_survivor_is_behind`, `take_median_clock_and_highest_timestamp_of_all_nodes` and
`resume_above_the_given_timestamp`, which also checks the refusal, and `resume_above_a_clock_step_that_only_the_lost_disks_saw`.

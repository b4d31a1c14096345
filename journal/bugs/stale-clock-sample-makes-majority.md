# One fast clock and an old sample of another moved the timeline, and a recovery resumed below it

**Found by** the simulator, in seeds 7008475 and 7017852 at `2b4c750`. It repeats on real processes, also with release 0.4.0.

**Symptoms.** One node's clock was an hour ahead when the node stopped, and was corrected. Later, a second node's clock stepped, and the timeline jumped by
the hour. After `recover quorum` from the first node, a commit was 3,523 s below an acknowledged one. No majority of the clocks was ever wrong, so the
operator had no reason to pass `--min-timestamp`.

**Cause.** There were two.

1. The median counted each replica's latest sample, of any age. Clocks that were ahead at different times made a majority.
2. A node's estimate of the present kept a step that the median had reverted, although the ceiling had let it use only 11 s. If the authority's leader had
   missed the step, that node raised the timeline by 11 s with each new ceiling, while every wall clock was right.

**Fix.** A sample is valid from its replica's latest forward step to its arrival, and the median follows a step only if a majority's intervals overlap.
A drift counts as a step at each 500 ms. When the median steps, the estimate drops what is above both the ceiling and every value that it has proposed or read.
A majority that is ahead at once can [still cause the fault](recover-misses-clock-step.md). Clocks count as ahead at once if their samples arrive so,
and so do a node's first samples after a start or a pause.

**Cost.** The timeline follows a forward step of a majority one probe later, which is at most 200 ms.

**Tests.** `resume_above_lost_timestamps_if_one_clock_at_a_time_was_ahead`, `count_no_outdated_sample_toward_a_majority_of_fast_clocks`,
`discard_the_part_of_a_reverted_step_that_is_above_the_ceiling`, and the seeds in `resume_above_published_timestamps_after_brief_clock_steps`.
`follow_a_step_of_a_majority_within_two_probes` bounds the cost.

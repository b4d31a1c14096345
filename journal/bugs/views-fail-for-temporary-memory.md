# Views that fit lost timestamps while others used memory for a moment

- **Found by** a tester of the clients, twice. The third symptom is from a review of the fix.
- **Symptom.** After a worker's crash, six views that each needed 40% of the budget for their snapshots all got a permanent gap.
  The retries of a view that did not fit gave another tenant's small, running view a gap. After a crash, a view that had failed could
  take the memory of a healthy one.
- **Cause.** The budget did not tell lasting state from pending input and output. Whichever view asked next during a shortage failed
  with `invalid`, which the worker takes for a view that cannot be computed.
- **Fix.** A view fails only if it does not fit beside the others' state, and waits for their temporary memory. To rule out a deadlock,
  only the first of a queue may take all free memory. A view takes no part of a timestamp before its sources have passed it, since it
  would keep that position while an upstream view queues behind it. An output's memory is returned when its buffers are dropped.
  A view that has a gap at its upper is not loaded while newly assigned views resume.
- **Cost.** Large snapshots and batches of one worker are processed one at a time, and wait while the first is stalled. A view of a
  source and another input makes one more request for a timestamp that arrives in parts.
- **Tests.** `lose_no_timestamp_when_views_need_the_same_memory_at_once`, `resume_healthy_view_before_failed_views_take_its_memory`,
  `wait_for_pending_input_of_dataflow_that_does_not_fit`, `wait_until_output_of_other_dataflow_is_dropped` and
  `complete_concurrent_batches_that_each_need_most_of_the_budget`. `complete_large_commit_while_other_view_waits_for_its_source` and
  `fail_dataflow_without_waiting_for_small_output` check that the queue moves.

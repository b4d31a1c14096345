# A view skipped the timestamps of a large catch-up

- **Found by** a tester of views.
- **Symptom.** After a worker's crash, the timestamps of the outage were `compacted` for good, although the inputs were held.
  A second view of an input lost them too if no worker ran.
- **Cause.** The limits on an append and on a join applied to a whole batch, and any `invalid` started a gap at the batch's
  beginning. The controller could only raise its one hold on an input.
- **Fix.** A view whose batch fails resumes, and divides that batch, until one timestamp fails by itself. The controller
  acquires a lower hold when a view needs one.
- **Cost.** Up to a few rebuilds of the view's state before it refuses reads.
- **Tests** in `view_inputs.rs`: `keep_every_timestamp_of_catch_up_before_overflow` and
  `lower_hold_of_controller_for_view_that_resumes_earlier`.

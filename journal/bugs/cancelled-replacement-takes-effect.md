# A cancelled replacement took effect, or stopped its view for good

- **Found by** a tester of the catalog and views.
- **Symptom.** With the controller down, a replacement failed as `conflict`, and its rows appeared seconds later. If the call that had cancelled it named a plan that the workers refuse, the view never advanced again.
- **Cause.** A cancellation changed only `system/views`, and workers consulted only their assignments. A predecessor was fenced by any revision other than its own.
- **Fix.** A replica reads the record after it has opened the exclusive handle. A cancellation marks the record, supersedes that handle, and only then reads the outcome; a cascade does the same. Only its own successor ends a predecessor.
  **Cost:** one keyed read for each takeover, and one or two more commits for a cancellation. See [the decision](../view-succession.md).
- **Test.** `never_apply_replacement_that_was_cancelled_without_a_controller`, `fence_exclusive_handle_before_a_cancellation_returns`, `apply_exactly_the_replacements_that_succeed_among_random_cancellations`.

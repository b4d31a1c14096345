# One tenant's views at its write rate stalled another tenant's view

- **Found by** a tester of the workers' memory.
- **Symptom.** While eight unions of one tenant appended 16 MB each at 1 MB/s, reads of another tenant's view timed out after a commit
  of 7,000 small rows.
- **Cause.** The delayed outputs filled the worker's budget. The first of the queue for memory waited for them, and the queue was in
  order of arrival across tenants.
- **Fix.** While a tenant's outputs have 1/8 of the memory that no state occupies, its dataflows do not become first, and take only
  their equal part of the shared memory. Other tenants' dataflows pass them.
- **Cost.** On a worker with several tenants, a large output that is not yet appended delays its own tenant's other batches, except the
  smallest, even if memory is free.
- **Tests.** `advance_view_while_appends_of_other_tenant_wait_for_its_write_rate` and `pass_queued_dataflows_of_backlogged_tenant`.
- **Second fix.** A dataflow that was first stayed first, so if its batch did not fit beside the delayed outputs, every other batch waited with it.
  Letting a second one take free memory could deadlock the two. So the first one now discards its input: it restarts once another tenant waits and it
  has waited for about as long as its restart takes. The view is then backlogged until one of the larger outputs has been appended.
  That costs one rebuild of the view. The test is `pass_first_dataflow_that_waits_for_outputs_of_other_tenants`.
- **Its regression,** which a tester of the workers found: a union that had outgrown the budget failed for good, since its restart needed the whole snapshot.
  A dataflow now sums its net output, and keeps waiting unless that fits. The test is `restart_no_dataflow_whose_snapshot_exceeds_the_budget`.
- **A second regression,** from the same tester: the whole tenant was backlogged after the restart, even once that view was dropped, since the budget could not tell
  its dataflows apart. They now carry their definition's id, and the tenant's other views go behind other tenants' in the queue.
  The test is `complete_batch_of_tenant_whose_restarted_dataflow_is_gone`. A first version used the view's id, and another tester showed that a cancelled replacement then stalled the old definition.
  **Cost:** the tenant's second view can now become first, and stall other tenants if it cannot restart.
- **Open.** Delayed outputs keep their memory, so a batch that does not fit beside them still waits for their tenants' write rates. A fix must
  discard or spill outputs. The expected failure is `complete_batch_that_does_not_fit_beside_outputs_of_other_tenants`, and `pass_dataflow_whose_snapshot_exceeds_the_budget` for the other tenants.
  Rows with negative counts cancel others in the estimate of a snapshot, since a union cannot tell them from retractions. Such a view restarts and fails: `restart_no_dataflow_whose_snapshot_has_negative_counts`.

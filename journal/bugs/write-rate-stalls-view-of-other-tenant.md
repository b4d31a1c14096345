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
- **Open.** A dataflow that is first stays first. If its batch does not fit beside the delayed outputs, as with several throttled tenants
  or a batch of most of the budget, every batch that exceeds the shared memory waits with it. So can the batches of a tenant whose
  first view arrives after the only tenant has filled the budget. Letting a second dataflow take free memory could deadlock the two,
  so a fix must discard or spill the first one's pending input, which was not attempted. The expected failure is
  `pass_first_dataflow_that_waits_for_outputs_of_other_tenants`.

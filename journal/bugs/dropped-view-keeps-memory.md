# A dropped view kept its memory while its batch waited

- **Found by** a tester of workers.
- **Symptom.** A view was dropped while its batch waited behind another tenant's throttled output. Its state stayed in the budget, so a third tenant's new view failed.
  It also stayed first in the queue, so other batches waited for that write rate.
- **Cause.** A dataflow's thread ended only after its current batch, and nothing ended the wait. The same held for a replaced definition and a replica that moved away.
- **Fix.** The worker calls a dataflow's canceller when it drops its thread, and the wait then fails. It costs two allocations for each dataflow.
- **Test.** `end_wait_of_cancelled_dataflow`.

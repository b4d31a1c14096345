# The retractions of many failed views abort their worker

- **Found by** a developer, in a review of [an earlier fix](appends-of-many-views-end-worker.md).
- **Symptom.** 64 joins of 3.2 MB each failed at one timestamp, under a write rate of 2 MB/s. Their worker of 256 MiB aborted on a failed allocation.
- **Cause.** Each view retracts its contents with its own read and append, whose buffers are outside the budget. The write rate keeps them all in flight.
- **Fix.** A retraction of more than 64 KiB waits for one of the worker's two slots, and a tenant takes at most one. The dataflows' budget
  was not used: it belongs to the workload, and a failed view has no dataflow.
- **Cost.** A tenant's large retractions run one after another, and each reads its first page twice. Two tenants at their write rates delay a third's.
- **Test.** `keep_worker_alive_when_many_failed_views_retract_their_contents`. As an expected failure it was unreliable: on a loaded
  machine, the unfixed worker survived two runs of two.

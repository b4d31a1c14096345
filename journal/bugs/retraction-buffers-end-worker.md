# The retractions of many failed views abort their worker (open)

- **Found by** a developer, in a review of [an earlier fix](appends-of-many-views-end-worker.md).
- **Symptom.** 64 joins of 3.2 MB each failed at one timestamp, under a write rate of 2 MB/s. Their worker of 256 MiB aborted on a failed allocation.
- **Cause.** Each view retracts its contents with its own read and append, whose buffers are outside the budget. The write rate keeps them all in flight.
- **Open.** It was found too late for an attempt. A fix must make a retraction wait for memory, as other appends do.
- **Test.** `keep_worker_alive_when_many_failed_views_retract_their_contents` is expected to fail.

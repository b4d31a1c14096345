# The input buffers of many views aborted their worker, and each replacement

- **Found by** a tester of the clients.
- **Symptom.** One commit of 1 MB rows into 50 views of three tables ended three workers in a row, under `ulimit -d` of 256 MiB.
- **Cause.** A view counted 1 MiB, but its listen kept up to five pages for each partition, and a page can end with a row of 1 MiB.
- **Fix.** A read has `max_result_bytes`, beyond which the leader sends only the first timestamp. A view's listen begins with that limit.
  When it ends there, the view waits for its sources to pass that timestamp, reserves buffers, and opens an unlimited listen. It keeps
  that listen if the worker has room, and otherwise fetches one batch without prefetching. An operator now also counts an output row
  before it copies it.
- **Cost.** On a crowded worker, the leader reads the first page of each batch above 64 KiB twice, and such batches run one at a time, so
  they also wait while the current one is stalled. A read has one more field, in wire version 4.
- **Test.** `keep_worker_alive_when_many_views_read_large_rows_at_once`. The simulator's views change their listen at each paged result.

## What a worker allocates

| Memory | Bound |
|---|---|
| A view's stack, task and small pages | 1 MiB of the budget |
| State, pending input, output, a join's factors | The budget, row by row |
| Large pages, and the row that is being inserted | A pool of 1/8 of the budget, or the first position of the queue |
| Append buffers | The budget, beyond one append |
| Retractions, reads of the assignments | [Permits](retractions-have-no-memory-bound.md) |
| The allocator's slack | [Not bounded](allocator-pages-end-worker.md); it has the rest of the memory |
| The mirror of the cluster's assignments, tasks of refused views | Not bounded; a few KiB for each view |

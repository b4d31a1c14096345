# One commit into many views aborted their worker, and each replacement

- **Found by** a tester of the workers' memory.
- **Symptom.** A commit of 6 MB into 24 unions ended a worker with `ulimit -d` of 256 MiB: "memory allocation failed".
- **Cause.** Two kinds of memory were outside the budget. An append copies its output into buffers of up to about 16 MiB, and nothing
  limited concurrent appends. And mimalloc leaves each thread a page of up to 4 MiB for each size class that it has used, so a view's
  thread kept about 10 MiB after its output was freed. With only the first fixed, the worker still aborted.
- **Fix.** The budget counts the buffers of every append but one. They make other views wait, and fail none. A view's thread gives up
  its pages after each call that handles 4 KiB of rows or more.
- **Cost.** Fewer large appends run at once on a small worker. A view's thread sets up its heap again after such a call, which was not
  measured. A program that embeds `OperatorWorkload` chooses its own allocator, and gets only the first part.
- **Not counted.** The buffers with which a failed or recomputed view retracts its contents. Forty views of 6 MB that failed at one
  timestamp did not end a worker of 256 MiB, but [more do under a write rate](retraction-buffers-end-worker.md).
- **Tests.** `keep_worker_alive_when_many_views_append_at_once` and `count_append_buffers_of_undropped_outputs`.

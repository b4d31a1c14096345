# Heap fragmentation aborts a worker whose views fit in their budget

- **Found by** a tester of views.
- **Symptom.** Under `ulimit -d` of 2 GiB, 20 joins loaded 48 MB of 2 KB rows, of which 95% were deleted. The same followed with rows of
  50 KB, and then rows of 900 KB were added. The worker grew to 1.0 GB, then to 1.9 GB, and aborted. With all rows deleted, it stays at 1.2 GB.
- **Cause.** The budget takes a freed entry as available. The allocator cannot use the blocks between the remaining rows for larger ones,
  nor return them. Release 0.4.0, with [another allocator](allocator-pages-end-worker.md), aborts earlier.
- **Fix.** For each 256 KiB that a dataflow grows, it compares the process's memory with its limits. Near a resource limit, it checks that the heap
  still serves eight blocks of 1 MiB without growing. Near a limit on resident memory, it returns free pages first. Without room the view
  restarts as `overloaded`, which frees its rows and loses no timestamp.
- **Rejected.** Compacting one view's rows in the shared heap leaves holes between the other views' rows. Pages of its own for each view would
  end the fragmentation, but all state and pending input would have to move there.
- **Cost,** counted: one to three reads of `/proc/self/status` for each 256 KiB. If only idle views pin the heap, the growing view stands still, and
  its cause says so, until those grow or the worker is replaced.
- **Tests.** `keep_worker_alive_when_larger_rows_replace_most_rows` and `restart_only_growing_dataflow_while_heap_has_no_room`.
  The expected failure for a view that stands still is `test_advance_growing_view_beside_fragmented_heap`.

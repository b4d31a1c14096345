# Heap fragmentation aborts a worker whose views fit in their budget (open)

- **Found by** a tester of views.
- **Symptom.** Under `ulimit -d` of 2 GiB, 20 joins loaded 48 MB of 2 KB rows, of which 95% were deleted. The same followed with rows of
  50 KB, and then rows of 900 KB were added. The worker grew to 1.0 GB, then to 1.9 GB, and aborted. With all rows deleted, it stays at 1.2 GB.
- **Cause.** The budget takes a freed entry as available. The allocator cannot use the blocks between the remaining rows for larger ones,
  nor return them. Release 0.4.0, with [another allocator](allocator-pages-end-worker.md), aborts earlier.
- **Open.** It was found too late for an attempt. A fix must move the remaining rows, as by storing the state in pages that are compacted,
  or must charge the allocator's free blocks to the budget and rebuild the views that pin them.
- **Test.** `keep_worker_alive_when_larger_rows_replace_most_rows` is expected to fail.

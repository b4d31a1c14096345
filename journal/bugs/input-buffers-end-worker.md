# The input buffers of many views abort their worker, and each replacement (open)

- **Found by** a tester of the clients.
- **Symptom.** One commit of 1 MB rows into 50 views of three tables ended three workers in a row, under `ulimit -d` of 256 MiB. Twenty views pass.
- **Cause.** A view counts 1 MiB, but its listen keeps up to five pages for each partition, and a page can end with a row of 1 MiB.
- **Attempt.** In `154c4b5`, a view reserved memory before it fetched a batch above 64 KiB, and reopened its listen for that. The case then
  peaked at 37 MiB. It was reverted, since a tester found worse faults in it: a view of views that was 1 s behind never caught up, a move during a
  snapshot deadlocked a worker, and a row of 4 KB failed a view of 32 partitions.
- **Second attempt.** With those three corrected, another tester found three new stalls, so it was not merged. Views of several partitions
  fell behind without bound, also with 4 GiB, since reopening a listen discards the other partitions' pages. A view kept its reservation while
  its input was unavailable, which stalled other tenants' views. And four throttled tenants stalled a fifth after a commit of 100 KB.
  A fix must bound the pages without keeping shared memory during a request.
- **Also reverted.** `a5dbd2e` let only two views at a time retract large contents. Two throttled tenants then blocked a third, and no abort from
  retractions had been seen.
- **Test.** `keep_worker_alive_when_many_views_buffer_large_rows` is expected to fail. A lagging source keeps the pages in the buffers, so the
  abort does not depend on timing.

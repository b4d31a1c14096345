# The input buffers of many views abort their worker, and each replacement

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
- **Fix.** A worker's listens count their pages toward one pool of 1/16 of its memory, and none ever waits for it. A page that finds no room
  is cut on arrival: the listen keeps the updates that are due in one page of its own, and a few kilobytes of later ones. It remembers the
  first timestamp that it has discarded, and fetches from there once that is due. A snapshot without room is read one page at a time.
  So the other partitions' pages stay, and nothing shared is needed for progress.
- **Cost,** counted: two atomic operations for each large page. With a full pool, a view fetches no page ahead, and one that is behind in
  `n` partitions reads its input up to `2n` times. A page is uncounted from its arrival until its listen's task runs.
- **Tests.** `keep_worker_alive_when_many_views_buffer_large_rows`, in which a lagging source keeps the pages in the buffers, and
  `deliver_every_update_of_listen_without_pool_memory`.

# Views under plain churn aborted a worker that had half of its memory free

- **Found by** a tester of the clients.
- **Symptom.** Nine views over tables of up to 10 MB ended a worker with `ulimit -d` of 256 MiB within two minutes, at 130 MiB resident.
- **Cause.** The limit counts writable mappings, and mimalloc 3.3 maps far more than it uses. A block of 84 to 512 KiB takes a page of
  4 MiB for its thread and size class. A purge calls `madvise` and leaves the mapping writable (`_mi_prim_decommit`). Under this limit,
  only one arena of 128 MiB can be reserved (`mi_arena_reserve`), and each further page is a mapping of its own.
- **Fix.** A worker uses the system's allocator, with one arena, and unmaps blocks of 128 KiB or more when they are freed. That replaces
  the release of each thread's pages. The first allocation precedes `main`, so it looks for the argument `worker` in `/proc/self/cmdline`.
- **Cost.** The threads of views contend for the arena's lock: in one run on a loaded machine, four views counted 500,000 keys in
  2.8 s instead of 1.3 s. Every allocation of the other commands has one more branch.
- **Test.** `keep_worker_alive_when_rows_have_many_sizes`.

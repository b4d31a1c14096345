# The threads of many views ended a worker under its memory limit

- **Found by** a tester of the clients.
- **Symptom.** Under `ulimit -d` of 512 MiB, 100 empty views and a growing one aborted the worker. Above 180 views no thread could
  start, and reads timed out. Under `ulimit -v`, each view took 66 MiB.
- **Cause.** The budget omitted each view's stack of 2 MiB, its thread's heap and its listen's buffers. Starting a thread also made
  glibc reserve an arena of 64 MiB.
- **Fix.** The built-in operators run on stacks of 256 KiB, and each view counts 1 MiB. 200 views took 0.4 MiB each when idle, and
  1.0 MiB each under commits of 1 MB. The worker limits glibc to one arena.
- **Cost.** A worker with 1 GiB runs at most about 670 views, and refuses reads of further ones.
- **Tests.** `refuse_only_the_views_whose_threads_do_not_fit` and `reserve_no_arena_for_each_view_thread`.

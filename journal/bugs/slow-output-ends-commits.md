# `jovial commit` ended as `indeterminate` when the reader of its output paused

**Found by** a tester of the clients, with `--concurrency` and a pause above the timeout.

**Cause.** A write to standard output blocked the only thread, so the commits in flight passed their deadlines.

**Fix.** `commit` prints on another thread, and a slow reader delays only lines that have not begun. The other client commands run the
client's tasks on a thread of their own, for a page that is in flight. **Cost.** A switch of threads for each call.

**Test.** `finish_commits_while_reader_of_output_pauses`.

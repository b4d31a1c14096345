# `jovial listen` mishandles stop signals (partly open)

**Found by** a tester of the clients.

**Symptoms.** SIGTERM before `--until` gave exit code 0, so a script took partial output for the whole. And while its output pipe is full, the command ignores SIGINT and SIGTERM.

**Cause.** A signal ended the loop as its regular end does, and is only checked between batches.

**Fix.** A listen that is stopped before its `--until` fails as `unavailable`.

**Still open: the full pipe.** Exiting during a write would cut a line, also for a reader that is merely slow, so no change was made. Closing the pipe or SIGKILL ends the command.

**Tests.** `fail_listen_that_is_stopped_before_its_end`. `stop_listen_whose_output_is_blocked` is expected to fail.

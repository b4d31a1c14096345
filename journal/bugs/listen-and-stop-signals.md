# `jovial listen` mishandled stop signals

**Found by** exploratory testing of the clients.

**Symptoms.** SIGTERM before `--until` gave exit code 0, so a script took partial output for the whole. And while its output pipe was full, the command ignored SIGINT and SIGTERM, as did every command that catches them.

**Cause.** A signal ended the loop as its regular end does, and was only checked between batches.

**Fix.** A listen that is stopped before its `--until` fails as `unavailable`. A thread receives the signals too, and ends the process with code 1 once a write of at most 8 KiB has blocked for 1 s.

**Rejected.** Exiting at the signal would cut a line, also for a reader that is merely slow.

**Tests.** `fail_listen_that_is_stopped_before_its_end` and `stop_listen_whose_output_is_blocked`.

# Timestamps repeated although the operator had answered as documented

**Found by** a tester of recoveries.

**Symptoms.** With `--min-timestamp` at the latest time that the clocks had shown, a commit was 14 s too low. With `--trust-clocks`, and lost machines whose clocks had always been
2 minutes ahead, it was 33 s too low.

**Cause.** After a step is undone, a timeline runs on at 90%, beyond any time that a clock has shown. A clock that is replaced is never set back. The command also ignored the markers.

**Fix.** Each node samples the timeline into its marker, with the machine's uptime, and the command continues every sample to the present. Both options now ask how far the clocks were
ahead. A sample on disk would survive a reboot, but only the wall clock could date it, and a corrected clock would then move the timeline by years.

**Cost.** Four small writes a second to a memory file system.

**Tests.** `continue_the_timeline_from_the_samples_of_this_cluster` and `continue_from_the_last_sample_of_a_running_timeline`.

# `init` on the same machines repeated timestamps

**Found by** a tester of recoveries.

**Symptoms.** Nine nodes whose clocks had been an hour ahead were wiped. `init` listed three that had no timeline replica, and committed 3,597 s too low.

**Cause.** Only replicas wrote the timestamp marker.

**Fix.** Every node samples the timeline, and `init` continues each sample at 90%. A node that joins with a higher sample logs an error.

**Cost.** None with correct clocks.

**Tests.** `continue_from_the_last_sample_of_a_running_timeline`.

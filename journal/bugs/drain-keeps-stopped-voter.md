# A drain left the authority one failure from an outage

**Found by** a tester of deployment, who drained two of five nodes while a third was stopped.

**Cause.** A shrinking group dropped a healthy voter as long as a bare majority stayed healthy.

**Fix.** It drops a healthy voter only while all are healthy.

**Cost.** Such a drain waits until the stopped node is back or replaced.

**Tests.** `keep_running_voters_while_another_is_stopped`.

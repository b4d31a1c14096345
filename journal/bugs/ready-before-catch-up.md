# A node that was far behind reported ready

**Found by** testers of disks and of the operator's tools. A rolling restart went on while a node still needed a snapshot, and
commits stalled for 46 s.

**Cause.** Readiness and status looked at trust and membership, and only the leader knew of lag.

**Fix.** Heartbeats tell a follower whether it is caught up. One that has not been for 2 s makes its node unready, and is no
healthy voter in `jovial status`. The 2 s keep readiness from oscillating under load.

**Cost.** A node is ready up to 200 ms later.

**Tests.** `report_lag_of_returning_replica_until_it_has_caught_up` and `count_survivable_failures`.

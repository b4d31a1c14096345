# A waiting campaign kept a hung leader in its role

- **Found by** a tester of the clients. The fix for [watchdogs during elections](watchdog-during-election.md) caused it.
- **Symptom:** a lease that led one role and waited for another was still active 45 s after its main loop had stopped.
- **Cause:** `campaign` reset the lease's watchdog from any task.
- **Fix:** it does so only while the lease leads no role.
- **Test:** `end_lease_of_hung_leader_that_campaigns_for_another_role`.

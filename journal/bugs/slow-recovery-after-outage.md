# Calls failed for most of a minute after an outage or a burst

- **Found by:** a tester of the limits, on 48 machines, in 0.6.0.
- **Symptom:** Calls failed for 58 s after a cut of all clients had healed, and for 42 s after a restart. The largest tenants' commits were refused while their reads were served.
- **Causes, fix and cost:** See [backlogs.md](../backlogs.md). Leaders limited writes for latency that those did not cause, the first wave flooded them, and the retries of the backlog competed with new calls.
- **Tests:** `carry_burst_of_dominant_tenant_while_whole_cluster_is_slow`, `delay_no_steady_work_for_latency_that_it_does_not_cause`, `hold_scans_to_share_of_reads_while_writes_wait`,
  `limit_no_scan_for_backlog_of_log`, `start_backlog_only_as_fast_as_leader_answers`, `serve_new_calls_beside_backlog_that_cannot_drain_in_time`,
  `refuse_nothing_in_burst_that_can_finish_in_time` and `demote_later_and_for_more_excess_beside_noisy_majority`.

# Overload ended in timeouts, not in refusals

[Credits](../flow-control.md) have replaced the mechanisms below, and ended what remained of the bug: a partition that has been silent for 1 s
gets no more than 16 requests. The tests are now in `crates/jovial-client/src/credits/tests.rs`.

**Found by** the benchmark, and by exploratory testing of limits: far above the peak, commits ended as `indeterminate` or `unavailable` after their whole timeout.

**Cause.** A client limited its calls only after a node's refusal, but requests also queue in sockets and on starved threads, where no node
sees them. And a call that had waited in the client was sent even just before its deadline.

**Fix.** Slow successes whose latency does not fall limit a partition's commits to those that succeed in a quarter of their timeout, and the rest fail at once.
A waiting call is not sent in the second half of its timeout.
Reads have the same limit. A wait for a source is not a queue, so a read's latency counts from the leader's last `NotReady`, less the
500 ms that the leader may wait, and a read that got `NotReady` does not count as in flight. A tenant below an equal share of the limit passes.

| 3 nodes on 2 cores, 6 sessions, 120,000 table writes a second for 25 s, timeout 10 s; one run each on a busy machine | `overloaded` | `unavailable` | `indeterminate` |
|---|---|---|---|
| Before | 313,364 | 214,246 | 33,310 |
| Slow from 500 ms, limited to 1 s, whether or not the latency falls | 531,571 | 1,452 | 344 |
| Only if it does not fall | 493,899 | 2,212 | 2,223 |
| Slow from a tenth of the timeout, limited to a quarter (kept) | 567,136 | 2,433 | 3,147 |

The second row refuses commits while the backlog of a failover drains, and the third refuses those of a slow store that would finish in time.

**Cost.** Commits or pages that take over a quarter of their timeout for another reason, 16 or more at once on one partition, may be refused too.

## Without spare CPU

Thousands of calls still ended as `indeterminate` when the whole load had two cores. A log of each such call's sends showed why.
Appends and hold changes, the first suspects, were under 5% of them.

| Cause | Fix |
|---|---|
| A session's tasks waited up to 8 s for their turn, so its calls timed out with their answers unread | A probe task measures that delay. While it makes calls slow, a partition has at most 16 of them in flight. No write is sent whose answer would be read too late |
| A waiting call whose task ran late was sent after all, since a timeout polls its future first | It checks the time itself |
| The commit of a read-then-write, an append and a change of holds were sent again until their deadline | They stop at half of the timeout, like other commits |
| A starved gateway answered "unknown", and every resend was then refused for load, which says nothing of the first send | `CancelAttempt` has no rows and another limit. It returns the earlier outcome, or logs a refusal as a forced vote does |

| `indeterminate` calls, 3 nodes and all clients on 2 cores of a busy machine, 20 s, timeout 10 s, debug builds | Before | After |
|---|---|---|
| 30 clients, 100,000 table writes a second, two runs. About 5,000 a second commit in both | 5,833 and 8,036 | 454 and 2 |
| 92 clients, 30,000 a second, one run. The nodes get under half a core together | 94,265 | 10,786 |

The simulator failed 2 of 516 seeds with a cancellation that recorded nothing and ignored a commit.

No lease ended in these runs, nor with 120 clients on one core. Nothing was changed for leases; see [overload](../overload.md).

## Nodes with almost no CPU

A partition then finishes nothing for seconds. Only successes showed congestion, so clients went on sending to it. Now a commit that times out
with an unknown outcome, after 5 s or more with no quick success, starts the same limit, and the first quick success ends it. A stall
that is shorter than the timeout causes no such refusal. The timeout of a commit with several partitions limits only commits with the
same ones, so a failed partition does not keep out the commits of a healthy one.

| 3 nodes that were stopped for 200 ms after each 0.3 ms or more, for 40 s. 6,000 table writes a second by 4 tenants, timeout 10 s; one run each on a busy machine | Acknowledged | `overloaded` | `unavailable` | `indeterminate` |
|---|---|---|---|---|
| Before | 39,374 | 14,169 | 3,410 | 31,205 |
| After | 38,935 | 37,477 | 3,136 | 8,437 |

**What remains.** The commits sent before the first timeout still end as `indeterminate`, since until then the stall may be a failover. So do those within the
limit, which find the recovery: 16 for each partition, or one for each tenant if that is more. Appends, of which a source has one in flight, have no such limit.
`refuse_calls_before_first_timeout_if_nodes_have_almost_no_cpu` showed the first case, and passes with credits.

**Cost.** In any outage that outlasts the timeout and leaves commits unanswered, commits above the limit are refused although it might have ended before their deadline.

**Tests.** `refuse_calls_before_first_timeout_if_nodes_have_almost_no_cpu`, `leave_half_of_window_beside_stalled_partition`, `bound_queue_that_node_never_refuses`,
`refuse_nothing_while_backlog_of_stall_drains`, `refuse_no_slow_call_that_waits_in_no_queue`, `send_no_overdue_call_that_would_probably_time_out`,
`send_no_waiting_call_whose_task_runs_late`, `refuse_writes_only_while_queue_delay_lasts`, `learn_outcome_of_unanswered_write_whose_resends_are_refused_for_load`,
`refuse_cancelled_attempt_on_all_partitions_and_cancel_no_commit`, and those in `crates/jovial/tests/client/overload.rs`. None has reads that wait for a source.

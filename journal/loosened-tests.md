# Tests that release 0.6.0 loosened or deleted

Release 0.6.0 replaced several mechanisms, and changed fault tests along with them. A model that wrote none of those changes compared each test
before and after its commit, and with today's code. The verdicts come from reading, unless they give the result of a run.

## Restored

| Test | What had changed | Now |
|---|---|---|
| `check_reads_under_faults` | It went from 60 to 90 seeds, with the same minimum of 50,000 reads and 200 generations (`8926bed2`). That hides a shortfall: the first 60 seeds have only 41,880 reads, and with hubs 36,518 reads and 182 generations. The probable cause is that commit's wait after a restart without a marker | All 90 seeds, and 40 more without markers. Those without markers must reach the old minimum by themselves, and the 30 with markers half of it |
| `keep_the_order_through_a_restart_with_clocks_an_hour_behind` | It reboots the nodes, and so accepts the documented wait of 11 s (`a961050b`, `f2d3a25d`). It kept its 22 s from the first stamp to the release, but nothing tested the plain restart with those clocks | `stamp_without_a_wait_after_a_restart_with_markers_and_clocks_an_hour_behind` has the old steps and limits, and allows 2 s for the first stamp |
| `spread_a_hot_tenant_only_when_its_load_lasts` | Two hot partitions after 25 s instead of four, and the balance only after 60 s (`a7fe90f4`) | Three after 25 s, and the balance after 30 and 60 s. Four would fail: the balancer now stops at three, which bring the busiest node to 1.2 times the mean |
| `commit_beside_a_leader_below_the_slow_margin_with_a_timeout_of_300_ms` | As an expected failure it searched 150 seeds, and as a test it ran 40 (`0e8cb54a`, `20478e66`) | All 150 |
| `converge_after_a_sole_damaged_copy_is_readable_again` | Its search (`5a6db832`) omitted pauses, stalled syncs and cut links, with which [5 of 1,625 seeds once made no progress](bugs/only-current-replica-is-damaged.md) | With each of the three, seeds run until five have reached the case |
| `keep_promises_of_moves_on_slow_networks` | It allowed 10 s, not 5, since before 0.6.0 | 5 s. [The delay of staged commits](bugs/move-delays-staged-commit.md) is shorter, but still possible |
| `test_commit_slow_upsert_beside_inserts`, `test_commit_plan_beside_bulk_load_of_other_keys` | Timeouts of 60 s | 20 s and 15 s again |

Four scenarios of earlier bugs had lost their tests. All four pass:

| Scenario | Test |
|---|---|
| [A raised write rate shortens the debt of an idle tenant](bugs/raised-write-rate-ignores-idle-time.md) | `apply_raised_write_rate_while_tenant_is_idle`, which fails without that fix |
| [Another node's charge arrives after the rate was raised](bugs/raised-write-rate-keeps-debt.md) | `pay_charge_that_arrives_after_a_raise_at_the_raised_write_rate` |
| [A leader's round trip rises beside large writes](bugs/large-writes-hide-slow-leader.md) | `replace_leader_whose_round_trip_rises_beside_large_writes` |
| [Many reads wait for a source that falls behind](bugs/overload-ends-in-timeouts.md) | `refuse_no_read_of_source_that_falls_behind` |

## Still loose

| Test | What changed | What restores it |
|---|---|---|
| `commit_while_one_node_has_low_bandwidth` | It lost its large commits after a failure (`9616c771`). `commit_beside_large_commits_while_one_node_has_low_bandwidth` has them, with 100 seeds and a limit of 5 s | A fix of [the stall](slow-nodes.md), which is rarer. One of those seeds failed on an earlier commit |
| `let_each_node_lead_once_if_all_links_are_narrow` | Two elections instead of one (`9616c771`). The old test was right, and the product gave that up for [fewer stalls](link-priorities.md) | A rule that tells one narrow node from a narrow network. The old form is the expected failure `change_leader_once_if_all_links_are_narrow` |
| `leave_frozen_node_or_zone_without_dial` | 100 ms for a frozen zone, not 70 (`ac10be01`). The old test was unseeded, and passed only if a call's first move left the zone. The new one has 48 cases, not 3 | A client that moves a call to another zone first, and then 70 ms. That limit is the expected failure `leave_frozen_zone_as_soon_as_frozen_node` |
| Planted bugs | Nine of 98 are left to a unit test, where two of 54 were. `open-stream-before-decision` moved after 1,500 seeds had missed it (`a2bb1981`). CI checks only that their expressions exist | Workloads that reach the nine, and a longer search for those that [the run of 0.7.0](planted-bugs-and-models-of-0.7.0.md) missed |
| Nine model checks at larger bounds | They are `#[ignore]`, and CI does not run them | A run for each release. [That of 0.7.0](planted-bugs-and-models-of-0.7.0.md) found one model out of date |
| The promise check | Its streams retract only acknowledged rows. See [its entry](promise-check.md) | An audit that accepts rows which cancel within one timestamp |

The seeds of the simulator's `regressions.rs` have the same weakness as the five that once reached a sole damaged copy: any change of timing alters
what they do, and none asserts that it still reaches its case.

## Replaced, with good reason

| Test | Why the change is sound |
|---|---|
| `stop_returning_leadership_to_voter_whose_round_trip_rises_in_bursts` | The old test kept a leader whose round trip is above 100 ms for 78% of the time, which [contradicts the limit on a stall](failure-detector.md). The new one has the same bursts and exact counts of elections |
| `tolerate_leader_that_stalls_regularly` | It is identical to the test before the shorter timeouts, which had distant nodes too. An election after a stall of 60 ms on loopback is a cost of those timeouts that no test bounds |
| `jump_to_an_estimate_only_without_an_exact_majority` | The old test required a jump ahead of the clocks, after which a replacing cluster repeated timestamps. The new one requires the wait, and its end within 50 ms of the ceiling |
| `leave_a_lightly_loaded_tenant_whole` | It replaces the test of the rule that split a tenant only on a busy node. That rule is gone |
| The benchmark's listed disk faults (`00127f01`) | A wipe of one node and a rollback of another before the first has caught up lose two of three replicas, for which nothing is promised. `count` and overlapping faults still do that |
| The simulator's check of trailing holds (`e7dd3b6a`, `6ec38530`) | It checks every hold of the live set. The other set is that of a cancelled acquire, which the client releases in the background: `release_cancelled_acquisition` |
| `refuse_writes_whose_answers_a_starved_client_would_not_read_in_time` | Its first refusal may take 20 calls, not 4 (`cb8a2c39`), since that count depends on the scheduling of real threads. `refuse_writes_only_while_queue_delay_lasts` requires it after exactly two late answers, in virtual time |
| `test_report_sent_commit_as_indeterminate` | It assumed that SIGSTOP acts at once. Each repeat must prove that its commit had no effect, and the test ends only with `indeterminate` |
| `test_repeat_plan_on_exact_rows_after_reading_only_updates` | Its plan waits for its own locks, which no extension can help. Its assertions are unchanged, and other tests cover extensions |
| `free_space_beside_join_that_was_created_over_storage_quota` | Retained history counts against the quota, so the old test could fail rightly. A second test forces that order |
| `keep_a_table_that_moves_twice_while_a_voter_is_down` | The client was fixed, and not the test (`965711e6`). The fix of a rare refusal at a write rate (`0ac151fb`) has a unit test, but that failure was never reproduced |
| The simulator's `recovery` profile | It refuses every table, so it shows no unnamed loss. `name_what_a_recovery_of_some_partitions_has_changed` now does, and requires that coverage |
| `workloads/brief.toml` | Nine controllers in ten use trailing holds, which is a lighter load than that of 0.5.0. [The figures](../docs/performance.md) now compare with 0.6.0, and include explicit holds |

## Deleted tests

116 test names of 0.5.0 no longer exist. Each entry of `bugs/` that cited one now cites its replacement. The tests were matched by name, and by
their steps where the name left a doubt. A script found no other missing test name in `bugs/`, `docs/` or the README.

| Mechanism | Replaced by | Its tests are in |
|---|---|---|
| The client's throttle, the gateway's limiter and the pacer of listens | Credits and grants | `credits/tests.rs`, `gateway/grants/tests.rs`, `gateway/queue/tests.rs` |
| Refunds of a write rate | Debits of applied rows | `gateway/write_rates/tests.rs` |
| Turns | Locks | `transaction/locks/tests.rs` |
| Ahead intervals | History identifiers | `history_versions.rs`, `lost_history.rs`, `backup.rs` |
| Probes of bandwidth | Priorities and congestion | `routing/tests.rs`, `narrow_links.rs` |
| Rules for single tables after a recovery | The refusal of all that is rebuilt | `partition/tests/losses.rs` |

These scenarios have no test left:

| Scenario | Bug |
|---|---|
| A forwarded read of a large reply beside a narrow link ends in time. Only the route has a test, as before | [narrow-link-fails-reads](bugs/narrow-link-fails-reads.md) |
| A dropped source's future time, after a downgrade and a change of leader. The test of the new rule has no failover | [unlogged-downgrade-hides-held-time](bugs/unlogged-downgrade-hides-held-time.md) |
| A source is dropped before the backup, or its tenant is not restored, and a new cluster reuses its name. The test of the new rule restores or re-creates a saved name | [backup-omits-dropped-source](bugs/backup-omits-dropped-source.md), [partial-restore-forgets-ahead-intervals](bugs/partial-restore-forgets-ahead-intervals.md) |

# Fault tests

The checker, the models and the failure tests were written from the promises and from reading the
code, by someone who wrote none of the store. The simulator's findings are in its own entry.

## Bugs found

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | A latest read of sources only was served at a floor that was not published. A later read could return an earlier timestamp, and a later commit a lower one | Review, then the `ordering` model (`PublishBeforeRead`) | Every latest read waits for its publish |
| 2 | A coordinator repeats `Prepare` by itself. If the first vote was lost, recovery committed and settled, and the lease was released, the repeat got `Forgotten`. The client, whose only send this answered, reported a committed transaction as failed | Review, then the `commit` model (`TrackRepeatedPrepares`, 13 steps) | A coordinator that has repeated a `Prepare` answers `Unknown` |
| 3 | An aborted task that still waited for a vote absorbed that participant's recovery, and held its tables for up to 3 s | Review | Fixed with bug 2 |
| 4 | During a leadership transfer a failed proposal marked the replica active, so the data plane's poll loop never ended. The node answered pings and nothing else | 3 of 37 failure tests hung on their first run, and `gdb` showed the loop. The simulator found it in the same minutes | Only a successful proposal activates a replica |
| 5 | A client that used one sequence number for two transactions made a participant log a commit below its proposal. The assertion stopped every replica, again on each replay | The request fuzzer, once in its first run | Such a decision aborts. Regression test: `survive_client_that_reuses_a_sequence_number` |
| 6 | Congestion collapse on three 2-core machines, described below | A power loss under the full load | Clients share packets among the requests and retries of a slow link, and nodes keep a slow peer link |
| 7 | A commit that named the authority or the catalog as a participant stayed undecided on its other participant, and blocked that table for good | The request fuzzer, in a later run | Validation refuses it. Regression test: `refuse_commit_that_names_a_control_group_as_participant` |

The fuzzer is seeded, but the lease ids, timestamps and leaders that it meets are not, so each run
differs. It passed its second run with bug 5 still there, which needs two requests to meet.
The cause came from the backtrace and from reading the assertions on that path.

The disk recovery model found no hole, but a claim that was too strong: one wiped voter and one
unnoticed rollback together can lose a committed entry. A test keeps that counterexample. The rule
that a replica syncs its rejoin entry before it is trusted was not needed for safety in the model.

## A view test that failed once in 50 runs

`recompute_after_silence_and_refuse_skipped_timestamps` timed out once: a controller and a worker
logged nothing after SIGCONT. The guess was a liveness bug in a process that resumes after its lease.
Reading those paths showed that a running worker must log something within 10 s, whatever its
heartbeat does, and two processes were silent, so they were probably not running.

Sixteen loops of the test on 2 cores, started in the background, gave 6 failures in their first 16 runs
and none in the next 92. The paused processes were gone. They had been stopped at the moment when the
shell that started the loops exited, and got SIGHUP as stopped members of its process group. A script
that pauses `sleep` showed the same. The harness hid it, because it signals a dead child without an error.

Children now have their own process groups, a failing test prints each child's exit status, and servers
ignore SIGHUP. The search also found a second way to die without a log line: `tracing-subscriber`
reports a failed write with `eprintln!`, which panics, so a full log disk stopped any server.

## Tests that were wrong

- The random schedule wiped a second node 4 s after the first came back empty. That takes two of
  three replicas, so groups waited for an operator from minute 18 on, as designed, and never gave a
  wrong answer. A random disk fault now hits the recovering node again. The seed and times are unchanged.
- The A, B, A test waited for leadership to return to the first leader that it saw. Leadership
  returns to the preferred leader, which need not win the first election. It now starts from that one:
  2 of 8 runs had failed, and 0 of 12 afterwards.

## The checker

| Problem | Options | Choice |
|---|---|---|
| A killed process must not hide a write | Buffer everything (unsound); `mmap` (needs `unsafe`); one `write` per mutation | One `write`. Replies and observations are buffered, since losing one only removes evidence |
| Reads are too large to record | Rows; one hash of the sorted result; a sum of row hashes | The sum. It is linear, so a Fenwick tree gives the expected value of any range in `O(log n)` |
| Which indeterminate writes does a read contain? | A final dump of all rows; subset sum on the digest | Subset sum, meeting in the middle up to 32 terms. The recorder cuts a scan into slices of about 64 rows, so few writes overlap one |
| A billion hold downgrades | Sample them; stream them | A second pass per file, in constant memory, at about 5 bytes each |
| When is a hold surely live? | Until its lease is seen to end (unsound if nobody sees it); by the clock | Until the last successful mutation of its lease began |
| `porcupine-rs` is exponential in concurrency, and a stall makes thousands of calls concurrent | A timeout; a subset | A subset with at most 6 concurrent calls. The direct check covers all |

A 70 s run at the full load is 383 MB, and takes 1.7 s to check. A 30-minute run is 15 GB, with 37
million operations and 822 million hold intervals, and takes 34 s and 6.9 GB (32 cores, load average 65).
In the worst history, 21,469 writes were indeterminate, 3,757 of them had taken effect, and 20 of
389,140 key ranges got no verdict. `porcupine-rs` 0.3 depends on `criterion`, which lengthens the build.

## The models

| Model | States | Rules, each with a counterexample |
|---|---|---|
| `timeline` | 383,464 | 10 |
| `ordering` | 395,138 | 6 |
| `fencing` | 17,166 | 6 |
| `commit` | 391,084 | 8 |
| `conditional` | 45,772 | 7 |
| `disk_recovery`, 3 and 5 voters | 480,342 and 1,402,597 | 6 |

The first timeline model changed the ceiling and the generation in one scenario. It was safe, in 26
million states and over a minute, so it is an ignored test and the suite checks the two separately.

## Runs under the full load

One 32-core machine with nothing else running, 5 store nodes, plaintext, one run each. No run had
a violation or a false expiry. Pairs are the busiest node and the authority's leader.

| Workload | Longest stall | Stall at the return | Untouched p99 | Other |
|---|---|---|---|---|
| `store-kill` | 69, 123 ms | 27, 68 ms | 11.3 ms | |
| `store-pause` | 536, 540 ms | 18, 57 ms | 9.7 ms | |
| `store-partition` | 514, 531 ms | 29, 71 ms | 12.1 ms | |
| `store-one-way` (in, out) | 542, 568 ms | 34, 33 ms | 12.2 ms | |
| `store-disks` (wipe, rollback) | 117, 66 ms | 29, 122 ms | 16.0 ms | |
| `store-restart` | | | | Frontiers current 0.56 s after the restart. 3,871 calls refused as `overloaded` |
| `controller-pause` | 13 ms | | 10.0 ms | Holds released after 20.2 s |
| `controllers-kill` | 14 ms | | | 600,000 holds released after 21.0 s |
| `authority-churn` | 720 ms | | 36.7 ms | Holds released after 20.4 s |
| `clients-cut-5s` | | | | Current after 0.44 s |
| `clients-cut-40s` | | | | New leases and all holds after 3.0 s |

In these runs a woken controller's library already knows that it is fenced, and sends nothing. The
store's own refusal is tested with raw requests, in the failure tests.

`storm.toml` ran with two seeds: 27,000 preconditions and 2,400 indeterminate writes, no violation.
Moves have no model, so the same load also ran twice against `jovial up` while a script requested
about 930 moves and killed or froze a node 26 times in 75 s: no violation.

## Thirty minutes of random faults

`random.toml` with TLS, on a 32-core machine that other builds kept at a load average of 70 to 110:
96 faults, 16 of them lost disks. It had 45 million operations, no violation, no false expiry and
18 `overloaded` refusals, and sustained 7,981 table writes a second. Holds went within 21.1 s.

- The largest node's peak memory in each 5 minutes was 561, 649, 687, 706, 712 and 659 MiB, while
  the data grew from 3.8 to 16.4 GiB. It rose by a quarter and then levelled off.
- Of 39 store faults, the median stall was 0.4 s, and 36 stalled no commit for more than 1.5 s. The
  other three stopped a node while another was still rebuilding a wiped disk, so some partitions had
  no quorum until it returned. The longest commits took 5.2 s and 22.6 s, and in one case some failed.
- The report's commit-to-visible figures were infinite, the median too, while the commit p99 was
  258 ms. That was the report's error: a killed controller counted as never seeing later commits.

## The check after the last fixes

Nine of the fault workloads ran once more with TLS, at commit `5faa7fa`: 11.3 million operations, and no
violation, failed call or false expiry. The evidence was 1.0 million commits, 33,902 preconditions, 2.4 million
key ranges, 33 million frontier changes, 4,948 calls after a fence and 41 released owners. A build shared the
machine, and two targets were missed: a stall of 1.58 s at a lost disk, and 2.6 s to catch up after a cut of 5 s.

## Separate machines

Three 2-core store machines and four client machines, with TLS. Traffic went through tunnels that
use the machines' cores. A power loss dropped unsynced writes and the sync marker.

At 2,000 table writes a second with 56 clients, the longest commit was 0.6 s at a power loss of one
machine, 4.2 s at one of all three (2 s of it without power), 0.5 s at a partition or a one-way
partition, and 0.23 s under 2% loss. Clocks stepped by an hour caused no stall. There was no
violation and no false expiry.

At the full load the machines were 90% busy before any fault. When one lost power, goodput fell to
zero within 4 s and stayed there for 18 to 20 s, in both of two runs. In the second, 97 healthy
leases ended. The backlog never drained. The survivors handled 35,000 packets a second each, their
data threads were 20% busy, and their link to each other timed out. Each waiting call was retried
on its own, so the packet rate grew with the backlog. The history still had no violation.

After the fix of bug 6, one repeat of that power loss dipped to between 2,100 and 5,200 table writes
a second for 4 s and drained its backlog in 7 s. It had 2,783 `overloaded` refusals, no false expiry
and no violation. The run with all the faults was then repeated at the full load, at commit `5faa7fa`: 2.6 million
operations, no violation and no false expiry. Throughput was back within 2 s of a power loss of one machine
and of a partition, with a commit-to-visible p99 of at most 1.3 s in any second, also under loss and clock
steps. After a power loss of all three for 2 s, commits took about 10 s to resume. The machines had no slack to
drain the backlog, so latency was still 6 s when the run ended 30 s later, and 10,539 calls failed.

## The check of release 0.2.0

This check was made by someone who wrote none of the changes since 0.1.0.

### Review

No history was found in which one of these changes breaks a promise.

| Change | Why it holds |
|---|---|
| Closing ahead of the log | A leader's stamps are above what it has seen published, and a successor's are above the margin. A freeze, a drop and a lease release are entries, so their timestamps are above every revealed one. A deposed leader's closed timestamp is at most its successor's. The upgrade stops all nodes |
| Decisions announced ahead of the log | Reads, sinces and exports use the applied state alone. A new leader refuses to describe a table with an inherited vote, and subscribers keep the maximum |
| Unlogged downgrades | Applying an entry never reads them, and the lowest holds include the acquires and imports in flight. A downgrade takes effect after its whole entry, so it would overtake a release and an acquire in that entry. The client sends an acquire only after the release has succeeded, and the release's watermark ends the downgrade |
| The archive of entries | It has only committed entries. A snapshot discards it, and its loss leads to a snapshot |
| The `apply` thread | Writes, checkpoints and the pinning of reads share one queue, and a batch runs inline only while that is empty |
| Pushes from followers | They count only once a leader's frame has passed the last departure |
| The client's throttle | An attempt with an unanswered send never returns `overloaded`, so the queue repeats only calls with no effect |
| Relays and tunnels | TLS and roles are end to end, and both connect only to the cluster's nodes. This was read, and no new test was written |

Backup and restore were not examined again.

No fault test, checker rule or workload was loosened, with one exception that the protocol requires. The
simulator's `check_write` now dates a distributed write by its first proposed decision. It still fails an upper
that passes an undecided vote. It no longer covers the time between the proposal and the apply, in which
reads must still wait, so a new invariant fails any update that is first applied after a read of its
timestamp. It has no planted bug yet. A write on one partition whose timestamp equals a decision's there is
also dated by that decision, which needs two stamps in one microsecond.

With the new invariant, 3,000 seeds from 625381600 passed at `4824339`, and 3,000 from 115416400 at `f452679`.

### Runs

Commit `b5b1881`, a release build without incremental compilation, one 32-core machine, one run each:

```sh
jovial bench workloads/faults/NAME.toml --set topology.tls=true --set warmup_secs=5
```

`random` (seed 29919, 200 s) and `storm` (seed 13695) kept their own warm-ups. `controller-pause` and
`controllers-kill` ran side by side, and `storm` shared 18 cores with the test suite. The others ran alone.
No run in this table had a violation, a false expiry or a failed call of a healthy process.

| Workload | Operations | Longest commit | At the return | Untouched p99 | Other |
|---|---|---|---|---|---|
| `store-kill` | 1,607,371 | 100, 101 ms | 533, 464 ms | 4.4 ms | |
| `store-pause` | 1,605,969 | 403, 364 ms | 32, 275 ms | 4.0 ms | |
| `store-partition` | 1,628,538 | 377, 332 ms | 49, 116 ms | 8.5 ms | |
| `store-one-way` (in, out) | 1,624,978 | 693, 371 ms | 37, 209 ms | 11.4 ms | |
| `store-disks` (wipe, rollback) | 1,607,844 | 89, 97 ms | 457, 406 ms | 4.9 ms | |
| `store-restart` | 820,466 | 3.8 s, with 2 s down | 1.8 s | | Current 1.56 s after the restart |
| `authority-churn` | 1,349,632 | 554 ms | 546 ms | 13.7 ms | Holds released after 20.2 s |
| `controller-pause` | 1,246,523 | 115 ms | 76 ms | 20.3 ms | Holds released after 21.0 s |
| `controllers-kill` | 833,859 | 106 ms | 194 ms | 18.0 ms | 600,000 holds released after 21.1 s |
| `clients-cut-5s` | 803,387 | | | | Current after 1.03 s |
| `clients-cut-40s` | 883,818 | | | | All holds after 2.14 s, current after 2.39 s |
| `relays`: a relay killed, paused | 1,945,915 | 477, 1,020 ms | 42, 143 ms | | |
| The same run: a node killed, paused | | 61, 358 ms | 343, 276 ms | 6.8 ms | |
| `random`, 12 faults | 5,185,135 | 411 ms | 382 ms | 27.9 ms | Holds released after 19.7 s |
| `storm` | 246,068 | 6.0 s | | | Holds released within 20.9 s |

The 21.4 million operations had 1.9 million commits, 51,062 preconditions, 3,600 indeterminate writes,
4.4 million key ranges, 68 million frontier changes, 1,239 calls after a fence and 82 released owners.
In the pairs of store faults, the busiest node was also the authority's leader, so both hit the same node.

**Fixed in 0.3.0: a node's return causes a second, short stall with TLS.** It comes 2 to 3 s after a restart, when
leaderships go back, and the commit p99 of that second is 180 to 330 ms. One `store-kill` in plaintext had 188
and 69 ms at the return instead of 533 and 464. Clients reconnect on demand, so their handshakes probably
coincide with the transfer. That is not confirmed, and does not explain 275 ms after a pause.

**Mitigated in 0.3.0: the first run of `random` failed its limits.** It had the same seed, and was pinned to 14 cores, of
which it needs about 12. Another benchmark, at 170,000 table writes a second, and the test suite raised the load
average to 118. With no store fault active, goodput fell to zero for about 73 s, and later for about 12 s, and
nodes answered no status request. Store faults then overlapped both periods. Each time it recovered unaided. Of
2,972,833 operations none was a violation, but 562,211 calls failed and one healthy lease ended.

Its logs were not kept. Two diagnostic runs of the seed had no failed call: the first 100 s on the same 14
cores (2,680,995 operations, longest commit 929 ms), and the run in the table. So the competing load was
probably the trigger. Why goodput was zero, and not only lower, was unknown then. [overload.md](overload.md)
has the probable cause, and the next section has the same seed on starved cores.

Before the freeze, `storm` also ran for 50 s at `4824339` on a loaded machine, with 20 controllers, so that
followers push, and `--memory-limit=160MiB`: 277,250 operations, no violation, no false expiry and 19 failed calls.

## The check of release 0.3.0

This check was made by a model that wrote none of the changes since 0.2.0.

### Review

The changes were read against [the promises](../docs/guarantees.md). No history was found that breaks one, and no
lost wake-up or leaked task.

| Change | Why it holds |
|---|---|
| One task waits for a leader for many calls | It registers for changes before it reads the route. Calls join, and the task removes its entry, under one lock. It ends with its last call, and each woken call reads the route again |
| Probes spaced by their latency | They change only routes. If no replica answers, the next round begins after 2 s, but one failed node leaves two that answer |
| Reconnection without a call | It repeats no request. The task ends with its link, and stops trying after 10 minutes |
| The throttle, coalescing and admission | They delay or refuse only requests that have had no effect. Recording applied writes takes the gate's two locks in the same order as admission |
| Announcers | They select which replica pushes a commit, not which upper it reveals. The leader's paced frames still reach a subscriber that does not know its announcer |
| Merge pacing | Only the rate changed, and it keeps its minimum |
| `GroupLog::apply_write` | Entries are sorted by index, so both scans remove what the binary searches did |
| The shared data thread | The two blocking sleeps never run on it. A relay's heartbeat link is written by it, so a stuck data thread also delays that node's relayed renewals |
| X25519 first, and a relay's metrics | The same groups are offered in another order. Metrics need an operator's credential, and no label has a client's text |

No fault test, checker rule, model or workload was loosened. The launcher now accepts a client that exits between
two of its checks, and still fails on a crash at the next one. The documented limits gained one row: commits stop
if other processes leave the nodes almost no CPU. The simulator was not run again for this check.

### Runs

Commit `20a76c3`, a release build, one 32-core machine with nothing else running, one run each, with the same
command as for 0.2.0. `random` (seed 383676, 200 s) and `storm` (seed 420222) kept their own warm-ups. No run had a
violation, a false expiry or a failed call of a healthy process, and each met its limits. Steal is the share of
the run's CPU time that the host took. Untouched p99 is of commits, in the worst fault.

| Workload | Operations | Longest commit | At the return | Untouched p99 | Steal | Other |
|---|---|---|---|---|---|---|
| `store-kill` | 1,609,815 | 165, 167 ms | 81, 92 ms | 5.1 ms | 1.5% | |
| The same with `--client-threads=0` | 1,612,399 | 174, 178 ms | 47, 31 ms | 21.0 ms | 2.9% | |
| `store-pause` | 1,606,614 | 387, 359 ms | 35, 33 ms | 4.7 ms | 0.7% | |
| `store-partition` | 1,624,143 | 413, 357 ms | 66, 40 ms | 6.7 ms | 1.1% | |
| `store-one-way` (in, out) | 1,624,192 | 554, 355 ms | 32, 38 ms | 7.6 ms | 0.7% | |
| `store-disks` (wipe, rollback) | 1,608,281 | 133, 69 ms | 30, 26 ms | 3.4 ms | 0.5% | |
| `store-restart` | 822,536 | 4.2 s, with 2 s down | 2.2 s | | 0.6% | Current 2.18 s after the restart |
| `authority-churn` | 1,347,810 | 148 ms | 71 ms | 7.3 ms | 0.5% | Holds released after 20.6 s |
| `controller-pause` | 1,246,443 | 104 ms | 18 ms | 7.5 ms | 0.6% | Holds released after 20.5 s |
| `controllers-kill` | 833,436 | 78 ms | 53 ms | 6.2 ms | 0.7% | 600,000 holds released after 21.1 s |
| `clients-cut-5s` | 796,718 | | | | 1.2% | Current after 0.85 s |
| `clients-cut-40s` | 881,027 | | | | 0.9% | All holds after 1.42 s, current after 1.59 s |
| `relays`: a relay killed, paused | 1,943,585 | 418, 888 ms | 35, 85 ms | | 0.6% | The p99 of all commits was 234, 391 ms |
| The same run: a node killed, paused | | 95, 361 ms | 83, 73 ms | 38.5 ms | | |
| `random`, 8 faults | 5,165,959 | 372 ms | 38 ms | 25.6 ms | 1.1% | Holds released after 19.2 s |
| `storm`, 107 faults | 240,897 | 1.7 s | | | 0.1% | Holds released within 22.2 s. It has no latency limit |

In each pair of store faults, both hit the same node again. In `authority-churn`, a node's `time_to_current_secs` is up to
31 s, because it ends only when the killed controller is replaced.

**A node's return no longer causes a second stall.** The longest commit after a restart fell from about 500 ms to at most
92 ms. In `store-kill`, the worst second's commit p99 after the return fell from 180 ms or more to 9 ms.

### Starved cores

The first 100 s of `random` ran with the seed that had failed, 29919, pinned to 14 cores, beside 100 busy loops.
The scheduler can move those to the other 18 cores, so a second, harsher run pinned three to each of the 14.
Without competition, the store and its clients use 14 cores.

| Busy loops | Peak load average | Cores used | Operations | Table writes a second: mean, worst second | Commit p99 | Longest commit | Untouched p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| Not pinned | 146 | 6.3 | 2,449,350 | 7,957 and 6,989 | 289 ms | 945 ms | 430 ms | 1.1% |
| Pinned | 170 | 5.3 | 2,201,654 | 7,965 and 3,035 | 1.4 s | 10.2 s | 1.4 s | 0.3% |

Neither had a violation, a false expiry or a failed call, and holds went within 21 s. Goodput never fell to zero.
Both missed the limit of 100 ms for untouched collections, and the second that of 1.5 s for a stall. Both were also slow
between faults. The earlier competing load used the disk too, and 0.2.0 was not run beside these loops, so they do not
show by themselves that the collapse is fixed. With a quarter of the cores that it needs, the load still stops: see
[overload.md](overload.md).

The 17 runs had 27.6 million operations: 2.5 million commits, 62,321 preconditions, 4,372 indeterminate writes,
5.7 million key ranges, each with a verdict, 106 million frontier changes, 1,344 calls after a fence and 82 released owners.

### Repeated after the last change

Commit `78452fb` splits a tenant only when its leader's data thread is 85% busy. A model that did not write it reviewed it,
and ran all 14 fault workloads once, with the same command. The change affects only when a split starts. Its edit of a unit test,
from 80% to 95% busy, keeps that test above the threshold and does not loosen it. `storm` (seed 17902) ran beside `random`
(seed 125077, 200 s), and `controller-pause` beside `controllers-kill`. The 21.3 million operations, with 1.9 million commits, had no
violation, false expiry or failed call of a healthy process, and each run met its limits. Outside `storm` (1.7 s, no limit), one node's
fault stalled a commit for at most 609 ms and its return for 75 ms, with an untouched p99 of at most 13.4 ms. A killed and a paused relay
stalled one for 519 and 984 ms, and the p99 of all commits was then 285 and 494 ms. Holds were released within 21.2 s, or 23.0 s in `storm`.
Clients were current 1.42 s after a restart of the store, and 1.08 and 1.68 s after cuts of 5 and 40 s. The runs on starved cores,
the one with `--client-threads=0` and the simulator were not repeated, and no fault workload is designed to cause a split.

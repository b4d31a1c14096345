# Views: how controllers and workers coordinate

## Problem

A controller per cluster must assign views to workers that come and go, with no RPC between them, and
no failure may give a wrong row. The target is commit-to-view p99 under 250 ms with 1,000 views on 200
workers, while workers are killed.

## Decisions

**Commands are a table.** The elected controller commits assignments under its epoch, and workers
listen. Each reconciliation reads the table and commits the difference, so a retry or a successor has
no state to recover. A new leader rewrites every row under its epoch, which makes a worker's state a
function of the table: the rows with the highest epoch. The first sketch checked epochs only on
updates, and would have let a restarted worker disagree with a running one.

**Correctness does not depend on the controller.** Every worker computes the same updates for a
timestamp, so compare-and-append alone prevents duplicates. That allows a move with no pause: the new
worker builds its state first, then opens the write handle and skips what the old one has appended.
Opening is read generation, confirm assignment, compare-and-set, so a paused worker cannot supersede
its successor.

**Definitions pin collection ids.** By name, a table that was dropped and created again would be
resumed at `upper - 1` against the old table's output.

**A view starts at its creation time.** Starting at "latest when the worker gets to it" would refuse a
timestamp that a query held just after `CreateView`.

**One listen and one dataflow thread per view.** Sharing inputs within a worker was not built. With 5
views per worker few inputs coincide, and every batch costs one append per view anyway, so sharing
could save less than half of the requests. In exchange, a stuck input or a large rebuild delays one
view only. Progress alone never wakes the dataflow thread.

**Idle progress depended on readers,** until progress on demand replaced this (see below). A view with several inputs cannot emit an update until its idle
inputs pass that timestamp. Tables close on demand, but views do not. Advancing all 1,000 views every
100 ms would be 10,000 appends a second. The controller instead gives 100 ms to views upstream of a
view with several inputs and 500 ms to the rest: 3,600 a second in the test's layout. With no writes,
that layout used 1.0 core in the store and 1.1 in the workers.

**Batches are paced inside the listen.** Sleeping in the worker between batches was the first plan. The
listen prefetches up to three batches, so that would have delivered stale ones and tripled the delay.
`ListenOptions::min_poll_interval` delays the next long poll instead. Its first value, 40 ms, was not tuned.

**A worker's lease is 3 s, not 10 s.** A SIGKILL stalls the worker's views for one lease. With one
every 4 s among 200 workers, 10 s would stall 1.25% of the samples on average, which is p99 by itself.
3 s stalls 0.4%, and shows at p99.9.

**The worker has a hold of its own,** downgraded every 3 s. The listen's built-in hold is downgraded
up to five times a second, which for 1,000 views would be thousands of log entries a second.

## Measurements

`jovial-services-bench views`, 3 store nodes, 8,000 table writes a second, one run each on an
otherwise idle 32-core machine. No view differed from its recomputation in 12,391 checks.

| Fault | Commit-to-view p50 / p99 / p99.9 | Other clusters' p99, before and after | Longest pin: faulted cluster, others |
|---|---|---|---|
| 20 workers replaced in 40 s | 51 / 141 / 1,558 ms | | |
| Controller paused | 50 / 134 / 184 ms | 138, 140 ms | 15.2 s, 1.0 s |
| Controller killed | 51 / 135 / 185 ms | 139, 140 ms | 16.0 s, 1.1 s |
| Controller hung | 51 / 135 / 185 ms | 139, 141 ms | 21.1 s, 1.1 s |

The target is missed when the 273 processes lack CPU. Those runs had no wrong answer either:

| Run | Commit p99 | Commit-to-view p99 |
|---|---|---|
| Beside compilers and other benchmarks | 98 ms | 311 ms |
| Commit 08e8869, workers replaced; the host withheld 15 vCPU-seconds | 21 ms | 156 ms |
| The same, 233 vCPU-seconds withheld | 191 ms | 520 ms |
| Commit 08e8869, controller paused; 424 vCPU-seconds withheld | 241 ms | 715 ms |

The median barely changes with no load (59 ms over 56 samples), while a commit takes 3 ms. The
subscriber sees source uppers only in paced frames, up to 70 ms late, which is the likely cause. That
was not confirmed by an experiment.

## Progress on demand, and pacing by latency

Timing a commit followed by a latest read of its view showed a gap that commit-to-view hides: 39 or
550 ms. The view had appended the commit, but the read picks a later timestamp. It waited for the paced
poll if that was still to come, and otherwise for the next idle append.

| Option | Verdict |
|---|---|
| A shorter idle interval | 1,000 views at 10 ms are 100,000 appends a second, almost all unread |
| Serve the read at the view's upper if its inputs have not changed since | The store would have to know the inputs of views, on other partitions |
| The leader tells the writer that a read waits (`AwaitReader`) | Chosen. One more long poll per view, and no log entry |

A view that waits for an upstream view is such a reader too, so the controller's 100 ms intervals are
gone. A worker goes on to the present, not only to the awaited timestamp: otherwise a busy downstream
view would pull its upstream one forward by one timestamp per round.

The fixed 40 ms between batches became four times the latency of an append. The factor was not tuned.

Three alternated runs on one 32-core machine, 0.1.0 against `e773729`, which also has the store's other
changes. The host withheld 4 to 233 vCPU-seconds per run, so the tails are noisy.

| | 0.1.0 | After |
|---|---|---|
| Latest read of a view after a commit, Python, median ms | 39, 39, 545 | 2.1, 2.9, 2.5 |
| `views --duration 14s`: commit-to-view p50 | 85, 58, 62 | 59, 47, 40 |
| p99 | 301, 151, 157 | 143, 173, 77 |
| p99.9 | 1,965, 1,644, 1,636 | 1,614, 2,252, 1,177 |
| Cores of the store | 2.7, 2.3, 2.6 | 3.8, 4.2, 4.4 |
| Cores of the workers | 5.1, 3.3, 3.7 | 5.9, 5.3, 5.0 |

At `84309a4`, before the store stopped batching by default, one run at a quarter of the size on a shared
machine went from p50 60 and p99 161 to 47 and 87, with 1.9 to 2.0 cores in the store and 1.5 to 1.8 in
the workers. Demand and pacing were not measured apart.

What remains:

- The observer is a frontier subscriber. A leader announces source uppers every 20 ms and frames carry
  them every 50 ms, which should be about 35 ms of the median. Reads and listens do not wait for that.
- The p99.9 is the 3 s lease of a killed worker. A controller that suspects a silent worker sooner would
  be the same as a shorter `--lease`, so it was not built. Ending a lease's membership when its
  connection closes would help, but needs new replicated state in the authority.

## Bugs that tests found

- A latest read of a view of a view timed out in 14 of 40 runs of the handover test, although the view
  kept advancing. The leader waits 500 ms for a read's timestamp, and each resend picked a new, later
  one, so a source that trailed by more than 500 ms was never reached. The first guess was a stalled
  worker. A latest read of a source now fixes its timestamp first.

## A view that cannot be computed

Counts were wrapping 64-bit integers, and a join of 10,000 by 10,000 rows on one key ended every worker
that it was assigned to.

| Question | Choice | Rejected |
|---|---|---|
| The type of a diff | 128 bits with a sticky overflow value, which consolidation cannot cancel | Big integers allocate, and the store's rows have 64 bits anyway. A panic aborts the worker |
| A count that overflows across timestamps | Track only the rows that had a diff of 2^20 or more, and bound the rest by one sum | An entry for every row makes `union` stateful. Leaving it to the store makes the output unreadable, so it could never be retracted |
| What readers see | The worker retracts the output and extends a gap to the present, so reads are refused at once and the view recovers by itself | A stopped upper makes reads time out as `unavailable`, and holds the inputs for good |

The join's operator cannot be interrupted within a key. It computes the size of a key's output before it enumerates the pairs, so the
limit on the output bounds its thread's time too (`refuse_join_of_skewed_key_without_enumerating_its_pairs`).

## The length of a chain

Each new view waits for its input to reach its creation time, and a request for progress travels up the
whole chain. On a busy shared machine, a chain of 300 had computed 34 views after 2 s, 56 after 8 s and 114
after 24 s. That run already had starting views ask only for the awaited time instead of the present, which
was then removed because it did not make the chain readable in time. Chains are limited to 32 views instead.

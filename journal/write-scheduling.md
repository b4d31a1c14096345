# One budget for a node's socket writes

[Batching by pressure](batching.md) has replaced the budget. The deferral remains.

## Problem

A small write costs about 25 µs, whatever it carries. Release 0.3.0 limited them in four unrelated ways: ticks for requests,
a deferral of empty appends, a frame budget, and rounds that grew with the round trip. With gateways a node also forwards
requests, and each subscriber hears of every partition from one node, so none of those settings fitted any more.

## Design

- A node has one budget of writes per second. Debt beyond 10 ms becomes a minimum interval between the writes of each
  connection. A token bucket with a queue was rejected without a measurement: there a quiet connection waits for a whole
  round of busy ones, and here it never waits.
- The runtime's timers round up to 1 ms. The interval is a feedback loop on the debt, so late timers only shorten it.
- A frame is built when its write is due, so it has the newest state.
- Empty appends and downgrades wait at the gateway for a request to the same leader, and at the leader for the partition's
  next entry. Deferring them on the link alone would have slowed a lone caller by 50 ms, and with five nodes each would
  still have asked for reports.

## Measurements

`brief.toml` on 3 nodes, on one otherwise idle 32-core machine, for 6 s after 2 s of warm-up. Runs were alternated, and
cells are the medians of three unless marked, with the worst visible p99 in brackets. No run had a failed call or a violation.
The two sittings differ by about 8% in CPU, so compare rows within one.

| First sitting | Commit p50 / p99, ms | Visible p50 / p99 | Append p50 / p99 | Store cores | Frames/s |
|---|---|---|---|---|---|
| Release 0.3.0 | 1.5 / 3.0 | 2.4 / 4.4 (6.4) | 2.2 / 6.3 | 3.50 | 37,000 |
| No budget (one run) | 1.6 / 3.3 | 1.9 / 3.9 | 4.7 / 20 | 4.45 | 62,000 |
| 16,000 writes/s | 1.6 / 3.4 | 3.2 / 5.5 (5.8) | 5.5 / 23 | 3.38 | 21,000 |
| That, with no deferral | 1.8 / 3.8 | 3.4 / 5.7 (5.8) | 1.8 / 16 | 3.78 | 21,000 |
| 10,000 | 2.2 / 5.9 | 5.3 / 8.8 (9.4) | 7.3 / 55 | 3.01 | 9,000 |
| 4,000, clients on the data thread (one run) | 19 / 47 | 30 / 49 | 12 / 74 | 2.15 | 1,050 |

**Wrong guess: only peers need a guaranteed share.** At 4,000, clients got what was left, and that was almost nothing. Replies
to 200 workers and answers to pings are too sparse for an interval to merge. Urgent writes to peers now keep a quarter of the
budget and those to clients 65%, so the total can pass the budget by what the quiet connections take.

| Second sitting | Commit p50 / p99, ms | Visible p50 / p99 | Append p50 / p99 | Store cores | Frames/s |
|---|---|---|---|---|---|
| Release 0.3.0 | 1.7 / 3.4 | 2.6 / 4.7 (5.1) | 2.4 / 6.5 | 3.76 | 37,000 |
| 24,000 writes/s: the default from 12 cores | 1.8 / 3.7 | 2.6 / 4.8 (5.1) | 5.2 / 21 | 4.29 | 43,000 |
| That, with the leader's reply to an outcome deferrable | 1.7 / 3.5 | 2.4 / 4.6 (4.8) | 5.1 / 21 | 4.20 | 43,000 |
| That, with `--client-threads 0` instead | 1.9 / 4.0 | 2.5 / 5.1 (6.3) | 5.2 / 20 | 3.24 | 44,000 |
| 4,000 with those shares, clients on the data thread: the default on 2 cores | 5.0 / 19 | 13 / 21 (23) | 13 / 85 | 2.11 | 3,700 |

- **The budget** trades CPU for visibility almost linearly: from 16,000 to no budget, 41,000 more frames a second cost 1.1 cores.
- **Deferral** saves 0.4 cores and 0.2 to 0.4 ms of a commit. It triples the median of all appends, nine tenths of which are empty.
- **The guaranteed shares** took the visible p99 at 4,000 from 49 to 21 ms. That is the scheduler's own delay on a large machine.
  It was not measured on 2-core machines.
- **Deferring the leader's reply**, which a gateway that follows the partition does not need, gained less than the runs vary.
  It would delay a gateway whose replica lags, so it was left out. It is one arm in `DataMessage::is_deferrable`.
- **Clients on the data thread** save a quarter of the CPU: the nodes' threads then wake 20,000 times a second, not 36,000, or 10 times
  per commit, not 18. Larger machines keep their client thread, because the data thread bounds the peak. Choosing by
  load is the next thing to try. After it comes the `log` thread, whose 14,000 wake-ups a second are as many as in 0.3.0.

## The budget on separate machines

Three 8-core store machines and three client machines, with a round trip of 2 to 4 ms through tunnels that use the same
cores. `brief.toml` without listens or read-then-write, alternated runs of 8 s, twice on each of three sets of machines.

| Writes/s | Commit p50, ms | Visible p50 | Visible p99 |
|---|---|---|---|
| 16,000 | 12.0, 11.6, 12.5, 9.9, 11.3, 9.9 | 14.5, 14.9, 14.4, 12.1, 13.5, 12.5 | 27.4, 28.6, 27.7, 23.7, 24.3, 23.9 |
| 11,200 | 10.8, 10.6, 10.5, 14.7, 8.2, 7.2 | 14.1, 13.7, 13.1, 19.9, 11.2, 10.5 | 28.3, 26.1, 24.5, 44.2, 21.2, 19.3 |
| 8,000 | 10.9, 10.3, 10.4, 9.8, 10.1, 7.8 | 15.0, 16.1, 15.0, 17.4, 13.8, 12.0 | 25.7, 29.2, 27.5, 52.8, 23.2, 23.4 |

The middle had the lower median in five of six pairs, by about 1 ms, so the default went from 2,000 to 1,500 a core. The
hosts' noise is larger than that gain. In zones 22 ms apart, 8,000, 16,000 and no budget could not be told apart (commit p50
30 to 34), and 4,000 was clearly worse (37, with a visible p99 of 79 and 129).

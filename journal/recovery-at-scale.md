# Recovery from an outage of all nodes

This continues [backlogs.md](backlogs.md). On 48 machines, calls failed for 24 s after commits had resumed from a power loss, and nodes took 720 detours.

## Reproduction

48 processes on 9 cores of one machine show the same. They got a quarter of the topology of `growth.toml`, 24,000 table writes a second, a tenant skew of 1.15 and a timeout of 10 s, without TLS.
All were killed for 5 s. 12 processes on 4 cores did not show it. In the simulator, `OpenLoop::outage_duration` cuts the power, and counts of its messages by kind showed the first cause.

| Build; runs alternated | Seconds from the restart until no new call fails | Detours | Large catalog updates |
|---|---|---|---|
| Before | 26, 7 | 848, 178 | |
| [Fewer probes](bugs/probes-slow-recovery.md) | 16 | 179 | |
| Before, on another machine | Over 30 while the host withheld CPU, 7, 18, 26 | 2,218, 162, 266, 310 | 632, 364, 226, 201 |
| Fewer probes and [fewer snapshots](bugs/catalog-snapshots-repeat-after-outage.md) | 11, 2, 16, 22 | 120, 57, 150, 322 | 141, 142, 99, 217 |

Each run with both changes was better than the one before it, but **the ranges overlap, and three of four miss the target of 10 s.** Three more runs of the first pair, on a host that withheld a third of the CPU time,
committed nothing for over 20 s with either build.
In three alternated pairs, `brief.toml` had a visible p99 of 5.4, 7.8 and 8.5 ms before, and 3.8, 6.7 and 8.2 with both changes, on 5.9 to 6.3 store cores in all.

One run on 48 machines had both changes. The last second in which over 1% of the commits failed was the tenth after they resumed, and goodput had no dip.
It had other machines and no control, and the earlier run also lacked the fix of [multiplied resends](bugs/resumed-node-multiplies-resends.md), so the share of each is unknown.

## What gained nothing

One simulated run each, of 12 nodes at 80% of their peak, in which calls failed until second 18.

| Variant | Last second with failures |
|---|---|
| Slow start grows by a constant while no answer is prompt | 19 |
| Three to four times the timeouts of resends, recoveries and forwarded requests | 19 |
| Ten times the least gain of a detour, and four times the timeout of a link | 19 |

The simulator's costs are 40 times the real ones, which exaggerates all periodic messages, and a change of timing moves its result by several seconds. With a first version of the probes' backoff, 24 nodes failed until second 23 instead of 17,
and 48 nodes until 19 either way. So only the real processes were used to judge.

## What remains

With half of the commits across tenants, 12 simulated nodes fail calls for 15 s or more after commits resume, in four of four seeds, and carry as little as a quarter of their steady rate.
Without the outage none fails. `stop_failing_distributed_commits_within_10_s_of_a_power_loss` is expected to fail.
The guess is that resends, forced votes and aborts of late transactions take the capacity. That was not traced.
Three real nodes on two cores, with every commit across tenants, stalled for 11.7 s after one of 24 pauses on a busy machine, and for at most 5.2 s after the others. The profile of a shorter stall was flat.

## Three nodes on one core

These runs were on an otherwise idle machine, four at a time with six cores for the clients of each, and before both changes.

| Test | Result |
|---|---|
| The sustained peak, with scans | 18,500 table writes a second pass, and 23,000 do not |
| A restart at 16,650 | Calls fail for 10, 10 and 11 s. The lowest later goodput is 0.97 |
| All clients are cut off at that rate | Calls fail for 1 s |
| A dominant tenant in 128 MiB, at 6,000 | No call fails, and the lowest goodput is 0.99 |
| Five times 60% of a ramp's peak for 10 s, without scans | Peaks of 35,000, 36,300 and 32,800. The lowest goodput is **0.61, 0.56 and 0.73** of them, and the p99 is **not normal within 59 s** |

The ramp measures a new store for 6 s. With a backlog, the store then carries about 24,000 a second, so the steady load is near 90% of its capacity, and the p99 falls by only a second in each second.
It was still falling at the end: the backlog had not drained. The profile is flat, with 55% in the data threads, 10% in flushes, and no function above 4%.
Why the goodput is already that low in the burst is unknown. **Wrong guess: that the clients lacked CPU.** With 14 cores for them, and both changes, two runs had 0.85 and 0.51, and neither p99 recovered.
In those the backlog did drain, and the p99 was still 0.4 to 1.3 s in the last seconds, against 0.1 to 0.2 before the burst.

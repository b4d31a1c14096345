# A slow or starved node gives up its leaderships

## Problem

With 20 busy loops on one node's core, the p99 was 1.5 s for as long as they ran. The failure detector adapts to such a node, and its
smoothed round trip came from the newest message of each batch, which has not waited. The rules for slow links had three margins from 125 to 500 ms,
for each group, so a leader at 240 ms stayed too.

## Design

One verdict for each node and plane, which [replication.md](../docs/replication.md#slow-nodes) describes. It replaces the three margins, the
detection of a rising round trip, the delay of a return and the round trips in heartbeat responses. The sample is the oldest message of a batch.

## What failed

| Version | Result | Change |
|---|---|---|
| The whole delay counts | A leader whose appends fill links of 2 MB/s was deposed, as in an [earlier bug](bugs/leader-flaps-under-own-load.md) | A link that has run out of credit is excused 250 ms |
| Any newly slow peer extends a probation to 64 s | Of two nodes that became distant together, one got nothing back | Only if the node's own excess has just ended |
| Any wait for the node's thread counts | On 48 machines of 2 cores under overload, 27 nodes were demoted 60 times, at delays of 40 to 760 ms against 3 to 190. The hottest partition changed its leader 18 times | A data thread that runs for 15% of the time is excused twice its longest recent round |

The last change has a unit test, and was not run on those machines. It also excuses a node beside four busy loops, which gets 20% of a core.

That run logged 3,400 detours too. A node that resumes answers pings on all paths at once, and only the direct pong is deferrable, so the detour always won.
A detour must now stay ahead for 60 ms, which delays a real one by one ping. Its effect on that count was not measured.

## A leader whose links lose their bandwidth

With calls that time out after 300 ms, seed 0 of the simulator's `low-bandwidth` fault waited 4.82 s of the allowed 5, and 2 of 116 seeds exceeded them. Traces of five seeds showed:

| Cause | Cost | Change |
|---|---|---|
| The verdict needed reports from a majority of the peers. The fault had silenced one of three, so there was no verdict | 3.4 s | The reports that exist count. One low quorum delay already shows a fast majority |
| A saturated link was excused 250 ms, so a leader at a round trip of 270 ms stayed, and every call timed out | 2.8 s | 100 ms. A node that is demoted on a saturated link counts as narrow, or it would lead again after 2 s |
| The resignation waited on the slow links, and the follower that lacked it protected the leader | 0.75 s | Followers pass it on, ignore that term's later messages, and do not protect a slow leader |
| Campaigns were staggered by the longest round trip of any voter, which was the slow one's | Up to 1 s | By that of the nearest majority |

| Build | Seeds | Above 3 s | Longest, s |
|---|---|---|---|
| Before | 116 | 4 | 5.37 |
| The first, third and fourth change | 60 | 4 | 5.77 |
| All four | 100 | 2 | 3.12 |

The three changes of the second row were not measured apart. They cut the four worst seeds from between 4.4 and 5.4 s to between 0.6 and 3.3, but other seeds then met the second cause.

A follower at first protected a slow leader against a candidate on probation, which cost the two remaining seeds 2 s. It now suffices that one of the two has not been demoted.
The 100 seeds were not repeated with that.

Two stalls remained.

| Fault | Seeds | Cause |
|---|---|---|
| `slow-network`, with timeouts of 300 ms | 3 of 99 wait for 3.2 to 3.6 s, and one seed of another build exceeded 5 s | A node that has just recovered reports its former delay for 3 s, which hides the next slow node |
| `low-bandwidth`, with large commits | 3 of 84 exceed 5 s, and none of 120 others | In one traced seed, only chunks arrived from a follower. It probably counted as inactive, so its slow leader saw no faster quorum, and nobody campaigned |

A second trace, of 6.7 s, confirms the second cause. The leader was slow for 4.2 s before it stepped down. The follower that it did not hear went on following its heartbeats, and the other had no reason to campaign.
Three rules were tried, each cell in one run of the same seeds:

- **A:** a node's reported delay is at most the longest of its last 16 ticks.
- **B:** a follower from which only chunks arrive counts toward the quorum that could succeed a slow leader.
- **C:** a follower that lags behind a slow leader campaigns every 500 ms.

| Rules | `low-bandwidth` with large commits, seeds 8 to 107 | `slow-network` with timeouts of 300 ms, seeds 0 to 39 |
|---|---|---|
| None | 5 above 3 s, the longest 6.70 s | None above 5 s |
| A and B | 3 above 3 s, the longest 3.41 s | Not run |
| B and C | None above 3 s | 3.88, 4.45 and 4.84 s |
| All three | None above 3 s | 3.44, 4.51 and 4.84 s |

The last two rows are of a later commit than the first two.

**A failed,** so the first cause is not the whole one. In the seeds with 4.5 and 4.8 s, the slow node's verdict came only at delays of 0.7 and 1.1 s, because a peer reported 250 ms.
That peer was not identified. The previous slow node had been sent snapshots 4 s earlier.
On a later commit with B and C, one of the 40 seeds exceeds 3 s, with 3.48. Its trace shows the first cause alone: the recovered node's average falls from 4 s to 150 ms in 2.7 s, and the verdict waits for that.
`replace_leader_that_becomes_slow_just_after_a_follower_has_recovered` is its expected failure. Ignoring the reports of demoted nodes was not tried.

**B and C are in the product.** At 500 ms, a heartbeat ended each campaign of C's unit test at once, so the interval is 450 ms.
`commit_beside_large_commits_while_one_node_has_low_bandwidth` requires that seeds 0 to 99 stay below 5 s. They did on one commit,
but on a later one seed 90 waited for 7.6 s. So the stall is rarer, and not fixed.
Later changes shifted the seeds again. On `61b69f2d`, a search of 74 CPU minutes from seed 0, and 122 seeds from 300 on, found no stall, so no expected failure can show it. A further shift can fail the test.
They add no message without a slow leader. Beside one, each lagging follower sends a pre-vote every 450 ms.

**Failed:** counting a late tick for the time that it took, so that a starved node needs three polls for its verdict and not six. One freeze then sufficed, and the node that resumed got no leadership back.

## Measured

In the simulator's `failover` profile, with three nodes, the node was never replaced before. It now is after at most 350 ms, and 1.1 s between zones.

On real processes, in one run on a busy machine (8,000 writes a second, data in memory, 20 busy loops for 8 s), the p99 of commit to visible was 812 and 736 ms in
the first two seconds, and then 45 to 54, against 38 before the loops. The longest commit took 1.9 s.

On a quiet machine with a disk, two runs had a commit p99 of 74 and 70 ms in the worst second, and a visible p99 of 156 and 140. In a traced run with 253 ms, the followers elected before the
verdict. In one with 707 ms on a busy machine they never did, and the verdict took 1.6 s. So the figure probably follows the timeouts that earlier noise has left.

**The target of 100 ms in the worst second is missed,** also in the simulator, at 150 to 180 ms. It allows slow commits for 10 ms, and the first silence of a starved
node looks like a checkpoint. A timeout that does not adapt to one peer's stalls would catch it, at the price of an election for each such stall. That was not tried.

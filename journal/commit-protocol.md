# The commit protocol

## Problem

A transaction must commit atomically across partitions, exactly once, in one round of replication,
and a paused client or a dead coordinator must not block anyone.

## Choices

**Parallel votes, with the outcome defined by the votes.** Classic two-phase commit logs a decision
before it acknowledges, which is a second round. Here a transaction is committed exactly when every
participant has logged a yes, so a coordinator has no durable state, and recovery is the same code
started by a participant with `ForceVote` in place of `Prepare`.

**The coordinator reads the floor for everyone.** Its read begins after the transaction arrives, which
is all that real-time order needs. It saves each participant a round trip. A vote is sent only once its
proposal is published, so the highest proposal needs no further exchange.

**The leader checks preconditions, and logs its finding.** The options were:

| Option | Cost |
|---|---|
| Every replica checks at apply | The recent writes become replicated state: in every checkpoint, and trimmed identically everywhere. At 240,000 table writes a second, 5 s of them are 3 million keys |
| Read the storage engine at apply | Disk reads on the thread that applies |
| The leader checks its applied and proposed writes | A volatile ring of 4 MiB. Chosen |

The last is sound because an entry commits only after all earlier entries of its leader, which that
leader knows. Undecided transactions are replicated state anyway, and are checked at apply. When the
ring is too short, the client reads the older updates itself and retries with a later read timestamp.

**A forgotten outcome.** Releasing a lease drops its outcomes. A first draft answered "no record, and
the certificate has expired" with a refusal, which would report a committed transaction as failed.
Keeping one number, the highest released expiry, was not enough either: a late `ForceVote` creates a new
record for the released lease, and that record then seems to vouch for the old attempts. So each record
remembers the released expiry at its creation.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Review | A latest read of sources alone was served at a floor that one replica had, so a later read could be earlier | It waits until that time is published |
| Review | A coordinator that repeated a prepare could pass `Forgotten` to a client whose only send had committed | It answers `Unknown` after a repeat |
| Review | After an abort, a participant whose yes was lost heard nothing for 3 s | Every participant that may have voted gets the decision |
| Request fuzzer | One sequence number on two different transactions gave a commit below a proposal. The assertion then stopped every replica, also on replay | Such a decision aborts |
| Simulation | An abandoned stage blocked its collection's move for the life of the lease | A move ignores a stage that has been idle for 10 s |

## Hot keys

A transaction that keeps losing reserves a turn, and blind writes to its keys wait for up to 250 ms. On
`workloads/wide/skewed-bursts.toml` one key has thousands of values, so reading it takes longer than a
turn, and turns followed each other without a gap. Two changes followed:

- A turn that ran out while blind writes waited is followed by 750 ms without one.
- Each waiting read scanned all undecided transactions on every poll: 24% of the data threads' samples,
  with another 6% in related scans. They are now indexed by table, and a waiting read is checked only
  when its partition has made progress.

The pause alone did not rescue that workload: commit p99 was still 5.6 s, on a machine with a load average
of 110. On three 8-core machines its bursts ask one node for 117 MB/s of read results, mostly full scans
of the busiest table, which is more than that node's network carries.

## The roofline

| Stage of a one-partition commit | Must cost | Does cost |
|---|---|---|
| Client to leader and back | 1 round trip | 1, plus half a 3 ms tick on average under load |
| Floor | 1 round trip, no sync | 1, shared by the tick |
| Replication | 1 round trip and 1 sync | The same; publishing overlaps it |
| Frame | Half a round trip, beside the reply | The same, plus up to 2.7 ms of pacing at 40 subscribers |
| Bytes | The rows, to 2 followers: 3.4 MB/s × 2 | 17 MB/s between 3 nodes, with appends and downgrades |
| A second participant | Half a round trip each way; a second sync before it is visible | The same |

On one machine that is 3 × 0.1 + 0.4 = 0.7 ms, against a measured p50 of 1.7 ms without pacing and 3.8 ms
with it. On 2-core machines it is 3 × 1.75 + 1.4 = 6.7 ms, against 7.6 ms at a tenth of the load. So an
unloaded commit is near its floor, and what is lost under load goes to wake-ups and packets
([driver.md](driver.md), [small-machines.md](small-machines.md)). At the peak, the data thread is the
limit: about 60,000 transactions a second, each applied on all three nodes, or 17 µs each per node.

That table is from before the changes below, and before [downgrades left the log](holds.md).

## How the alternatives were measured

[`experiments/protocol-variants`](../experiments/protocol-variants/README.md) has each as a switch. Every figure is
from one of three alternated runs of 6 s of `workloads/speed/quiet.toml`, in milliseconds. No run had a violation.

| Setting | Machine | Clients |
|---|---|---|
| Idle | 32 vCPUs, nothing else running | All 270 |
| Shared | 14 cores of a busy machine, with a shared disk. Its tails are noisy | 8 sessions, 8 controllers, 16 workers |
| Delayed | The same, with 1 ms added each way between nodes | The same |

## Closing timestamps without a log write

**Wrong guess:** this needs a round trip to confirm the leadership, or a clock. A bound in timestamps is enough. A
leader closes at most 20 ms above its logged closed timestamp, and every successor, which has at least that log,
starts above the margin. A deposed leader is then right without knowing that it is deposed.

| Idle machine | Read p50 | Read p99 | Entries/s | Store cores |
|---|---|---|---|---|
| Only entries close | 1.32, 1.48, 1.27 | 2.9, 3.3, 2.8 | 7,000 | 4.02, 4.25, 3.85 |
| A margin of 20 ms (chosen) | 0.77, 0.76, 0.72 | 2.3, 2.4, 2.2 | 5,900 | 3.89, 3.93, 3.74 |

With the delay, read p50 falls from 9.5, 8.7 and 7.6 to 7.2, 6.5 and 5.9. Both rows announce decisions late.

A successor that stamped above the margin at once would push the timeline 20 ms ahead with every transfer, and the
timeline gives back only 100 ms a second. So it waits for the present, which after a failure has long passed.

Idle ticks still write. With a margin of 1 s they need not: a store with no load then proposed 41 to 46 entries a
second instead of 60, on the same 0.24 cores, and every planned transfer would stall for up to 1 s.

## Announcing a decision before it is logged

The votes fix the outcome, so the only danger is the successor, which finds the transaction undecided.

| Danger | Rule |
|---|---|
| The commit timestamp is above this participant's closed timestamp | The margin covers it. A timestamp beyond it waits for the entry, as before |
| A successor reports the upper at the proposal, below the announced one | It refuses to describe that table until it has decided the transaction. Frames are only lower bounds |
| A query overtakes the decision | The decision is announced once it is proposed, not once it is received |
| A read misses the rows | Reads wait for the apply |

The table has the visible percentile less the commit percentile.

| Transactions | Setting | Percentile | Announced when applied | When proposed (chosen) |
|---|---|---|---|---|
| All cross-tenant, 4,000 table writes/s | Shared | p50 | 1.8, 2.1, 2.0 | 0.9, 0.6, 0.7 |
| The same | Delayed | p50 | 5.5, 6.0, 6.4 | 2.0, 2.2, 2.4 |
| 5% cross-tenant | Delayed | p99 | 3.5, 3.9, 2.9 | 1.4, 1.6, 1.5 |
| 5% cross-tenant | Shared | p99 | 1.7, 1.2, 0.7 | 1.8, 1.7, 0.5 |

So it saves a round of replication, which shows in the operator's p99 only where a round is slow. On the idle
machine visible p99 was 5.8, 5.5 and 5.3 when applied, and 11.1, 6.0 and 5.6 when proposed. Those runs had a bug: a
follower dropped an announcement with an unchanged version and upper, which this change had made possible. They were
not repeated on that machine after the fix, so no gain is shown there.

It has two prices. A read just below a new upper can wait for one sync. And if a leader fails while another
participant has no quorum, `describe` on the transaction's tables fails until that one returns.

`jovial-model/src/commit.rs` has seven rules, each with a counterexample. The simulator finds the four planted bugs
at seeds 7 to 966. Its check that no update is added below a revealed upper dated every update by its first apply,
which this design violates on purpose. It now dates a distributed one by the first proposal of its decision, and
still finds `ignore-undecided-upper` at seed 0.

## Hiding the floor's round trip

The overlapped variant proposes a commit at once, as an undecided transaction, and reads the floor meanwhile. If the
stamp is above what other nodes had published, the vote acknowledges it. If not, the decision restamps it, and the
client waits for that second entry. Returning the floor with the followers' acknowledgements has the same timing
with fewer messages, and was not built separately.

| Floor | Idle: commit p50; p99 | Cores | Restamped | Delayed: commit p50 | Restamped |
|---|---|---|---|---|---|
| Pipelined, before the entry (chosen) | 1.79, 1.77, 1.57; 9.5, 3.4, 3.1 | 3.93, 3.99, 3.61 | | 10.4, 10.1, 8.4 | |
| Overlapped | 1.61, 1.60, 1.51; 3.6, 3.8, 3.7 | 4.28, 4.28, 4.17 | 22-23% | 11.7, 11.6, 10.0 | 62-84% |
| Overlapped, stamps 1 ms ahead | Not run | | 30-37% (shared) | 10.3, 12.4, 9.9 | 63-83% |
| None, as a bound | 1.44, 1.42, 1.36; 3.0, 3.1, 2.9 | 4.00, 4.03, 3.81 | | 6.6, 8.5, 5.9 | |

On loopback, overlapping gains 0.1 ms at p50 for 0.4 cores. Its visible p99 was 5.1 to 5.2, against 5.6 to 11.1 with
the bug above. With the delay, where there is most to gain, it loses: the longer the round trip, the more surely
another node has published a later stamp. Running ahead does not help, since every node then does.

It is also unsafe. After a failover, recovery cannot tell whether a vote was validated and acknowledged, so it must
commit at the proposal, which may be out of real-time order. A safe form needs followers that refuse an entry by its
stamp, which Raft does not allow. The runs had no failover and one clock, so the checker could not show this.

Having the client ask a timeline replica to forward its value to the leader was not built. It saves half a round
trip, but cannot be batched, and messages are the scarce resource.

## Empty appends

With appends ten times rarer and the same rows, the store used 0.3 to 0.5 of 3.7 cores less (two runs, shared machine).
Each is a compare-and-append that must be durable, so only batching can make it cheaper. Nodes now hold them for up to
5 ms ([driver.md](driver.md)). Batching them in the client too, within 256 ms, took 3.66, 3.79 and 3.56 cores against
3.93, 3.99 and 3.61, and raised append p50 from 2.4 to 117 ms. Every view would be that much staler, so it is off.

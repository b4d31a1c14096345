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

## Alternatives that were reasoned about, and not built

| Idea | Why not |
|---|---|
| Read the floor while the entry replicates, and validate the stamp afterwards | Other nodes publish their stamps before they acknowledge, so under load the floor is almost always above a stamp taken earlier. Nearly every commit would need a second entry |
| The client asks a timeline replica to forward its value to the leader | Saves half a round trip of three, but cannot be batched, and messages are the scarce resource |
| Close a timestamp for a latest read without a log write | Needs a round trip to confirm leadership, so it saves only the sync. Under load, the read shares the entry of its tick |
| Announce a decision before it is logged | After a failover the new leader would report the table's upper at the proposal again, below what was announced. That breaks "forward only" |

The floor's round trip is about 0.1 ms of 3.8 on one machine, and 1.75 ms of 23 on small ones, which bounds
what the first two could gain.

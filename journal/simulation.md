# Simulation

## Problem

The failures that matter need a crash between two particular messages, or two faults within a second.
Real processes reach those rarely, and never twice in the same way.

## Decisions

- **A seeded event loop over the planes, not a simulated runtime.** The planes have no I/O, so a seed
  costs about 80 ms of one core for 15 s of virtual time. The driver and the asynchronous client are left out.
- **Clients are futures on a single-threaded executor.** As hand-written state machines, a paged
  read that follows a move would have been several times longer.
- **The promises are checked by `jovial-check`,** on histories in a memory file system. The simulator
  adds only checks that no client can make.
- **A profile for the Raft layer alone.** It is about four times cheaper per seed, and found most of
  the bugs below.

## Runs

120,000 seeds at commit `48cea9e`, on 30 machines of 8 cores, about 40 s each: 7.0 billion events,
5.5 million faults, 8.7 million acknowledged commits, 71,000 indeterminate writes, 1.3 million
snapshots and 1.1 million calls after a fence. No promise was broken. Eight seeds stalled, for the
last three reasons below.

After those fixes, 16,000 fresh seeds passed at commit `a063e52`, and then 100,000 more, from seed
1,000,000. At the earlier rate they would have had about eight stalls. The longest wait for a commit under
a single fault was 2.00 s in the first run and 1.95 s in the second. That includes moves, and the
simulated client's own timeouts of 100 to 400 ms and random choice of a replica.

## Bugs found

None gave a wrong answer within the tolerated faults.

| Bug | Effect | Fix |
|---|---|---|
| A proposal refused during a leadership transfer still marked its group as having work | The data plane polled forever. Half of the first seeds hung | A refusal queues nothing |
| A leader inherited the entry that removes it | Panic in `raft` | It steps down first |
| A log full of uncommitted entries dropped appends, and never asked for a checkpoint | The group stalled | Ask whenever over budget |
| A founder that was wiped before the first entry became the catalog's leader | The cluster never initialized | It yields the leadership |
| A corrupt replica stores no checkpoint, so its log filled up | It blocked the commit that permits its rebuild | Its appends are never dropped |
| A replica without its checkpoint had the longest log | It could neither lead nor vote for another | It votes as a stale disk |
| A node was deleted while a new group needed it for its first election | The group never started | Wait, unless the node is dead |
| An idle follower stayed in `raft`'s probe state | It never counted as caught up | Compare indexes alone |
| A learner announced its trust before syncing it, crashed, and was promoted | Two stale voters after one lost disk | Sync first, and promote only responsive nodes |
| Two pre-votes crossed | No leader for 1.8 s | One side gives way |
| A corrupt leader could not send the snapshot that its only possible successor needed | The group stalled | It steps down |
| After an operator vouched for two lost disks, a forgotten term was used again | Replicas diverged unnoticed | Vouching skips 1,024 terms |
| A new replica's checkpoint became durable before its first log write | It looked wiped | No checkpoint of the first entry |
| A move kept asking a leader that had left the cluster | The move never finished | Each pull also probes |
| A node was deleted while a leader with an older placement promoted it | A voter was lost | Wait until every group is at its placement |
| The corrupt leader above stepped down at once | Its successor never caught up | It waits 2 s |

A stage that its client fails to drop keeps its collection from moving until the lease ends. The
simulated clients drop their stages, as the library does.

## Mistakes in the simulator

Each looked like a bug in the store.

- It damaged a second disk when the first was trusted in memory only, or was a learner about to be
  promoted, or when a new replica was stale without any loss.
- It overlapped a wipe with another that an outdated "this group is new" had hidden. That loses
  data, and is outside the guarantee.
- Its client waited for the next heartbeat after a stale certificate, which looked like a stall of 4 s.

## Planted bugs

The first failing seed of each patch's profile. Seeds change with the code.

| Bug | Seed | Caught by |
|---|---|---|
| `skip-floor-read` | 0 | Forward only |
| `reveal-before-publish` | 331 | Forward only |
| `forget-timeline-estimate` | 101 | Forward only |
| `ignore-undecided-upper` | 0 | An update below a revealed upper |
| `skip-expiry-check` | 0 | Forward only |
| `end-lease-before-expiry` | 0 | Forward only |
| `compact-past-hold` | 0 | Exact or refused |
| `lose-holds-in-move` | 7 | Exact or refused |
| `never-release-holds` | 0 | Released |
| `forget-outcomes` | 1 | Saved and atomic |
| `forget-forced-no` | 24 | Saved and atomic |
| `skip-precondition-check` | 0 | Saved and atomic |
| `report-unknown-as-failure` | 9 | Saved and atomic |
| `acknowledge-before-sync` | 45 | A committed entry was lost |
| `vote-before-sync` | 378 | A term had two leaders |
| `vote-while-recovering` | 7 | A committed entry was lost |
| `rejoin-without-entry` | 150 | A committed entry was replaced |
| `read-without-quorum` | 13 | A stale read |

Two were missed in 6,000 seeds:

- The first `vote-before-sync` removed one of two rules that each delay a vote, and so planted nothing.
- A leader that keeps a restarted follower's progress. `raft` probes below the stale index by itself,
  so the follower still catches up. Whether the reset is needed for safety is shown by argument only,
  and the patch is not kept.

## Writers that wait for a reader

No simulated client read ahead of a source's upper, so `AwaitReader` alone would only have timed out.
Three appends in ten now start such a read first. In 15,000 seeds, 92,766 reads were reported to a
writer, and no seed failed. The answer is a hint, so only a wrong one fails a seed, and a missing one does not.

With this workload all 25 planted bugs are found, the last by seed 1,071. Two are new:

| Bug | Seed | Caught by |
|---|---|---|
| `read-before-decision` | 0 | An update applied after a read that covers it |
| `report-reader-of-other-source` | 873 | A writer told of a read that no client sent to its source |

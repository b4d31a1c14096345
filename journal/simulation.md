# Simulation

## Problem

The failures that matter need a crash between two particular messages, or two faults within a second.
Real processes reach those rarely, and never twice in the same way.

## Decisions

- **A seeded event loop over the planes, not a simulated runtime.** The planes have no I/O, so a seed
  costs about 80 ms of one core for 15 s of virtual time. The driver is left out, and at first the
  asynchronous client was too: see "The real client" below.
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

## The real client

The hand-written client shared only the retry state machine with the library. It could not find the
swapped hold timestamps, the falling uppers or the listens that lost a snapshot, and no request passed
the node's filter.

| Option | Verdict |
|---|---|
| One runtime per process, ticked every millisecond | Gives real pauses and kills. Estimated at 270 ms of idle ticks for 30 s and six processes; not built |
| One runtime with a paused clock, in step with the event queue (chosen) | A pause is a stall of the process's connections, and its timers go on. A seed costs about 110 ms, as before, after cutting most fault phases from 8 s to 3 or 4 |
| Remove Tokio's randomness from the client | `select!` can be biased, but `watch` wakes its receivers in a random order too |
| Seed Tokio's generator (chosen) | Needs `--cfg tokio_unstable`. Setting it for the workspace would put it in releases, so two Cargo aliases set it |

The world sees decoded frames, so it can repeat one. A copy makes "this send had no effect" false, so
the answer to a repeated request becomes `Unknown`, as a forwarder's must. A lease is used after its
end by stalling only the heartbeat connection: the library sends under its old token until it is told.

Backups use Tokio's files, which complete on another thread. The only blocking thread is occupied during
each poll and drained after it. Replay failed once for another reason: the reconciler's global list of
leases matched them by id, so parallel seeds dropped each other's.

A read that is refused as `compacted` used to prove a since above its timestamp. A re-created collection
now refuses earlier times with a lower since, so the checker draws that conclusion only after a recorded
creation. To keep the strictness, a refusal at a timestamp that the reader itself holds is a violation.

Forced recovery loses acknowledged writes, so nearly every check of the history fails after one.
Compensating the history for each loss needed a waiver in most checks. Its profile instead requires that
no two answers for one timestamp differ.

### Faults that it found

| Fault | Needs |
|---|---|
| A session's credential could not create a view | The real filter |
| A table that was dropped while frozen for a move was read as current | Drops, moves and the check of names |
| After a forced recovery an answer changed: the survivor's uncommitted entries moved the start of the gap | A stale leader as the survivor |
| A view never advanced again, because its upper was inside a gap | A worker that starts before the publication, and restarts |
| A listen resumed on a re-created source and kept its predecessor's rows | A predecessor whose upper was ahead of the timeline |
| A backup omitted a table that the catalog had dropped and its partition still wrote | Stalled timeline messages |
| A worker exited when its new lease had ended before the grant arrived | Short leases |

### Planted bugs as expressions

Patches went stale with each reformatting, and each needed a build. A bug is now an expression that is
found by its tokens and switched at run time, so one build serves all.

| Fault of 0.3.0 | Bug | Seed | What it took |
|---|---|---|---|
| A write lost across a membership change | `commit-under-old-membership` | 207 | A fault that waits for the membership entry. Losing half of the leader's messages found nothing in 1,500 seeds; delaying its acknowledgements did |
| A name is not an identity | `ignore-predecessor` | 12 | |
| Swapped hold timestamps | `swap-hold-timestamps` | 40 | A holder that does nothing else. Busy clients keep their placements fresh, and found nothing in 1,500 seeds |
| A falling upper | `lower-watched-upper` | 0 | |
| A crash loop after a drop during a move | The old assertion | 56 | Stalling the catalog's replication after a drop. Shown at `54c075d`; a drop now cancels the move, and the bug has no small form |
| A late release deletes a hold | `lose-watermarks-in-move` | 95 | A scripted owner, since any other request of the lease hides the fault |
| A catalog mutation runs twice | `repeat-evicted-catalog-mutation` | 80 | A catalog that keeps two outcomes |

`close-beyond-margin` and `start-within-margin` were missed. A new leader now reads a floor before its
first entry, so the margin matters only while its predecessor still reveals timestamps. A first guess,
delaying prepares across a handover, found nothing in 1,000 seeds. A leader that gets no Raft messages but
reaches the timeline finds them at seeds 6 and 220.

A missing floor is hidden while every node's clock is right, so some seeds run the clocks at different
rates. A mirror that ignores a gap only stalls a source's upper, so the watch must catch up after the faults.

Not found in 1,000 seeds each: `ignore-incarnation`, `keep-moving-after-drop`, `reply-before-publish`,
`skip-floor-of-every-part` and `vote-before-publish`. A latest read of a source that does not wait for its
floor is not planted, because the client's own check for a drop hides it. A planted bug also changes the
schedule, so read the message: two of these first seemed found, by the backup fault above.

A later run, at `6c948bf`, found all 54 bugs of that commit: two by their tests, and 52 by the simulator, of which 45 within 100 seeds and the rest within 1,500.
Six later bugs of follower reads and advances were each found within 50 seeds.

## What 100,000 seeds found after gateways

The first 300,000 seeds of the wider workload had about 25 failures, of few kinds: a listen that resumed on a re-created
source, a drop that the catalog revealed before its partition applied it, a transaction that admission refused for its own
charges, a worker that exited on `Fenced`, and founders that could not hold a first election. Later runs found a drop that
closed no timestamp, and a metadata version that a forced recovery gave to other contents. Each kind occurred in 1 to 9 of
300,000 seeds, so a few thousand would have shown none. Seeds 4,000,000 to 4,149,999 pass at `1273eaa`.

Two checks are looser than the promises. The recovery profile exempts every offset from repeatability, where it could compare
answers within one history version. And the checker misses a `compacted` between a held timestamp and a recorded creation.

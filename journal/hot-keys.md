# Locks on hot keys

## Problem

A transaction that kept losing took a *turn* on each partition, one after another, and each turn kept writes out at once. A write to several
partitions rarely found all of them free, so pauses, cooldowns, aligned pause ends and preemption were added to admit it, and each fix starved
slow plans in a new way. Four expected failures remained. On one key, each commit also waited for a latest read after its grant.

## Decision

One wound-wait table for each leader, in the order of the transactions' first requests. Commits are validated as before, so locks affect only liveness.

- **Claims.** A transaction on several partitions waits on all at once, with claims that delay only younger requests. It then tries to lock
  all, and falls back to claims if an older one has come first. Being overtaken is the wound, so it needs no message.
- **Writes claim too.** A blocked write is aborted, at once if it has several participants and otherwise after 100 ms. Its client claims the keys and
  retries. Its priority leads by 5 s, because oldest-first had made writes wait for whole queues (`bugs/blind-writes-starve-slow-plan.md`).
- **The grant carries the updates** since the owner's last read, from the leader's record of recent writes, and shares the entry of the previous commit.
- **Locks after one conflict,** not two.
- **Renewals** come from the heartbeat thread, or in Python from a thread, for four times the slowest attempt and at most 60 s.
- **A timeout cancels its lease's other requests** for those keys. A session returns those reads without locks, so only callers that run ask again.

## Comparison

`cargo bench -p jovial --bench hot_keys`: three nodes and five clients on an idle 32-core machine, with fsync. The two versions differ by one commit, and ran
alternately, three times each. The four workloads of 30 s ran beside the others, each on its own cluster. The second run of turns was disturbed by its host.

| Workload | Figure | Turns | Locks |
|---|---|---|---|
| `one-commit` | Blind commits a second, one at a time | 973, 781, 748 | 988, 696, 825 |
| `one-key`: 64 callers | Commits a second | 453, 347, 384 | 688, 542, 607 |
| | Share of the row above | 47%, 44%, 51% | 70%, 78%, 73% |
| `bystander` | Another tenant's p99 on the same partition, ms | 2.7, 7.7, 3.0 | 2.3, 2.9, 2.9 |
| `mixed`: 16 callers and a blind writer | Plans a second | 458, 108, 342 | 613, 577, 560 |
| `transfers`: 30 callers, 5 keys on 5 partitions | Commits a second | 350, 199, 289 | 359, 312, 358 |
| `spanned-20ms`: 6 keys, and blind writes to all | Plans a second | 209, 189, 196 | 255, 254, 254 |
| `spanned-slow`: plans of 1 to 3.5 s | Failed plans | 1 of 47, 1 of 45, 1 of 47 | None of 127 |
| | Slowest blind write, s | 5.0, 5.1, 5.1 | 3.4 in each |
| | Blind writes in the run | 88, 91, 88 | 21 in each |
| `spanned-queues`: three callers on each key | Failed plans | 32 of 73, 23 of 75, 31 of 73 | 1 of 87, 3 of 89, 3 of 89 |
| `two-partitions`: plans of 3 s | Latency of a plan on both, s | 9.0 | 6.0 |
| `long-plan`: 6 s, beside blind writes | Failed plans | 2 of 3 in each | None of 3 |
| | Slowest blind write | Under 11 ms | 6.0 s |

Locks are kept, and turns are deleted. The changes were measured only together, so their separate gains are unknown.

## Locking first

Each call began with a read and a commit that was bound to conflict, whose log entry delayed the lock's owner. A client now remembers the targets whose latest call waited for its lock
for over twice its own attempt, and their next call locks after its read. Every locked call renews or clears that mark, so it needs no timer and no new message.
An attempt of 125 ms or more clears it too, since a first lock lasts only 250 ms.

| Commits a second, in three runs | `one-commit` | `one-key` | Share |
|---|---|---|---|
| Above | 988, 696, 825 | 688, 542, 607 | 70%, 78%, 73% |
| Locking first | 879, 765, 877 | 697, 711, 795 | 79%, 93%, 91% |

**The two rows did not alternate,** and the later build has other changes of the commit path, so the gain of this change alone is not known. One run on a busy machine had 76%.
The other workloads were not compared.

## Costs and what remains

- Plans no longer lose to writes, so writes wait for plans: a quarter as many commit in `spanned-slow`. One fails if a plan outlasts its timeout.
- `spanned-queues` asks for up to 10.5 s of plans on one key, with a timeout of 10 s, so some calls must fail.
- A lock needs only read access, and a client that renews it can keep writers out for 60 s instead of 5 s.
- The code grew by about 240 lines, where the estimate was 600 fewer. `blocked_writers.rs` stays: it orders writers and the guards of undecided transactions, which are not locks.
- A session's read with `reserve` still reads after its grant.

## Wrong guesses

- The first grants lacked the write of the commit in their own entry, so increments were lost: answers were built before the entry's effects reached the record
  of recent writes. The existing tests found it. The updates of a grant are a read path, so the simulator compares them with a read.
- The heartbeat's connections carry control requests only. A renewal uses that thread, with connections of its own.

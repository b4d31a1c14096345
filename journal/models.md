# Models

## Problem

Release 0.3.0 had seven models, and its lost write and its crash loop were where none looked: changes of
membership, moves and holds. The design of the one-round-trip commit came with ten more, in two programs
with an explorer each. They took about 15 minutes, and the code departs from the design in six places.

## One explorer

| Explorer | `disk_recovery`, 1.9 million states | Peak memory |
|---|---|---|
| `stateright` 0.31, 4 threads | 30.6 s of CPU | 384 MiB |
| Our own, 1 thread (chosen) | 19.3 s of CPU | 252 MiB |

These are single runs in the dev profile, on a saturated machine. That model's states own vectors, so
both spend much of the time allocating. `stateright` also clones the whole path of action indexes at every
transition, and checks properties of states only, so a violation on a step has to be stored in the state.
The search that replaces it is about 60 lines. It is deterministic, so a counterexample is always a shortest
one, and the test harness supplies the parallelism. It stores 128-bit fingerprints; among 50 million states
a collision has a probability below 10^-23.

The default tests search 25 million states in the safe runs and find 168 counterexamples, in 92 s of CPU.
The design's larger bounds are behind `#[ignore]`. Lowering the highest timestamp by one was the cheapest cut.
The counterexample for `RequireEqualTerms` needs four terms, a crash and a disk loss together, so only an
ignored test shows that scenario to be safe with the rule.

## What the new models found

- **A lost write across a promotion, with one wiped disk.** The design's model let only trusted replicas
  acknowledge entries. The code also commits with a recovery quorum, which for four voters is two replicas that
  have forgotten nothing and one stale one. Those two need not meet a majority of the *previous* three voters, and
  a candidate that had not applied the promotion could still win with such a majority. The rule
  `ElectUnderBothMemberships` closes this. Requiring four of four would also do, but would stop a group
  whose replaced voter is dead. The chosen rule costs nothing, because the winner's first entry needs a quorum of the
  new membership anyway.
- **An exact hold lost to a second gap.** The partition protected holds above a source's upper only until its first
  gap. `RefuseLaterGapOverHold` keeps protecting them afterwards.
- **Two more faults in the moves of 0.3.0,** beside the assertion that a drop could trip: the destination could
  serve a table whose drop was applied, and could import a dropped table a second time, without the rows written
  since the first. All three go away once the destination stays frozen until the catalog assigns the collection, and a
  drop cancels the move. `fail_on_drop_during_move_of_version_1` keeps the three counterexamples.

Comparing the commit path with the models found three more before any search ran: a latest read of a source did not wait
for its floor to be closed, a participant with a precondition took no floor, and the participant that takes the
floor depended on the order of a copy's parts. They are `AwaitFloorForSources`, `TakeFloorForPrecondition` and
`TakeFloorAtLowestParticipant`.

## Wrong guesses

- We expected the read's lower floor to break across a change of generation. It needs the new generation's initial
  value only when the local replica is the sole one, and the code already covers that.
- We expected a replica that rejoins to need its own copy of the rejoin entry. The model is safe without that,
  because a quorum that commits the entry has everything before it. The code requires it all the same.
- The design's mirrors merged announcements with departure versions. The code takes a partition's whole state from one
  replica at a time, which needs none, so `mirrors` models that, and the design's model of the merge is not kept.
- `Forgotten` reaches the table of votes as a no, even for a transaction that committed. That is harmless: a
  release needs only that the outcome is fixed, not what it is.

# Disks that come back old or empty

## Problem

Raft assumes that a disk never forgets. With an entry on A and B, B wiped and A down, `raft` elects C
and loses the entry. With A up, it panics on B.

## One quorum rule

The starting design had two procedures: a rejoin entry under a leader, and a leaderless recovery with
3 of 3. Both became one rule. A set is a quorum if its trusted members are a majority, or if it still
meets every majority after discounting its stale members, and at least one. Leaderless recovery is
then an ordinary election.

`raft` cannot be given a quorum rule. The host holds granted votes back until they are a quorum, and
lowers the commit index after each step. Its group-commit feature was considered, but expresses only
"two different groups".

## What was simplified

- **Incarnations are not replicated or stored.** The leader only needs to know that the rejoin entry
  was appended after the old process died, and that follows from having heard the new one.
- **The rejoin entry is empty.** An entry that named the incarnation could be hidden by a snapshot. The
  leader reports the fact in a heartbeat instead.
- **A new learner is a stale replica.** The node never has to know whether it had the group before.
- **A new group starts unverified.** An outdated "this group is new" on a wiped node is then outvoted.
  The price is that the first election needs 3 of 3.

## Holes found by reasoning, before the first run

- **A winner trusted at once.** With 5 voters, it may have forgotten a vote in a later term, and cast
  another. It stays recovering until its first entry is committed.
- **A pending membership.** With {A,B,C,D} changing to {B,C,D}, an entry committed on C and D, and C
  wiped, {A,B,C} is 3 of 4 and loses it. The rule must hold in both memberships.
- **A removed replica is a wiped one.** With one rolled-back disk, an old membership could elect again.
  A destroyed replica keeps a committed position, and refuses shorter logs.
- **`raft` repeats a vote for the same node.** A node that forgot leading a term could lead it again.
- **A heartbeat's commit index** is true only of the incarnation whose log was matched.

## Stricter than the starting design

With two of three disks known to be empty, "3 of 3, the most complete log wins" would resume and
could silently lose what only those two had. The group waits for an operator instead.

The first statement of the guarantee was too strong, as the model check showed: one wiped disk and one
unnoticed rollback in the same group lose data, because the wiped one uses up the discount.

## A fault during a rebuild

Random faults that overlapped the rebuild of a wiped disk stalled commits for up to 30 s. With one replica recovering and
another stopped, a group of three has one trusted replica, so it must wait until the stopped node returns, and those faults
last up to 25 s. That wait is inherent. The length of the rebuild is not: a recovering replica could log new entries, and
count, while its snapshot is still in transit. That changes the recovery protocol and its model, and is not built. This is
from reading the quorum rule and the workload; the run was not repeated.

## Entries behind a membership change

A membership takes effect when it is applied, so release 0.3.0 committed an entry behind a promotion with two of the
three old voters. With one of those wiped and the other unreachable, the remaining three of four were a recovery quorum
without it. Stopping the commit index at the membership entry does not work: a new leader that inherits the entry can only
commit one of its own term, which follows it. So such an entry needs a quorum of both memberships.

The model of membership changes then found that an election does too. A voter that has a promotion but not its commit
could win with two of the three old voters. Once it was wiped, the old leader still had a recovery quorum of the four new
ones, and acknowledged an entry that the other of the two later replaced. The stricter election costs no availability,
since the winner's first entry needs the same quorum.

## Repairing a corrupt replica in place

A corrupt replica used to be destroyed on its leader's word, and rebuilt as a stale one. That threw away an intact log
and perhaps the last copy of other blocks. It also needed a quorum without the replica, so with another node down the
replica waited and its log grew: 702 MiB under a limit of 256.

Now it keeps everything and asks for a snapshot that reaches the start of its log. Since a snapshot is committed state,
any replica can send one, without a leader. The replica stays trusted throughout. The same run peaks at 128 MiB, and two
damaged checkpoints beside a lagging third replica heal with no operator and no loss. Merging logs inside
`recover quorum` was the alternative; this made it unnecessary, as the command only has to wait for the repairs.

The price is that the state machine can step back to the snapshot and replay, as after a restart.

## Two wiped founders

A test of `recover quorum` found that the authority had recovered unaided from two wiped disks. Both nodes still took
the group for new, recreated its first entry and voted as unverified: 3 of 3. A replica that has never voted now becomes
stale when it sees evidence of an earlier election.

- The first version recognized such a replica by its term, which a rejected pre-vote raises with no evidence.
- The second left 6 of 100,000 simulation seeds waiting for an operator. With four or five voters, a founder could
  miss the first election in good faith, and one real disk loss then made two stale replicas. The first election now needs
  every voter, so the evidence is exact.
- It also kept a replica stale that had voted before it learned of the group. Two of those blocked a first election for good.
  The rule is now that it has not voted since it created the first entry.
- One seed in 100,000 still waited for an operator: a founder voted in the first election before it had the first entry, so
  it looked wiped, and then another disk really was. A founder now withholds that vote until it has the entry.

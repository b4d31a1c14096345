# A wiped disk and a rolled-back one lost a commit silently

**Found by** the model of disk recovery, which kept the counterexample, and shown on real processes by a tester of disks.

**Symptoms.** A commit was on nodes 1 and 2. Node 1 was wiped, and node 2 was restored from an image across a reboot. With the
lagging node 3 they were "3 of 3 with one stale", and elected a leader without the commit.

**Cause.** A recovery quorum discounted its stale members, or else one. A stale member thus used up the allowance for a rollback.

**Fix.** It discounts the stale members and one unverified member besides. Only a refusal is possible: the three disks are byte
for byte those of a history in which node 2 merely rebooted and the commit never happened. For the same reason two rollbacks
across reboots stay undetectable. They are the state after a power loss, and refusing that would need an operator at every one.

**Cost.** A lost disk together with a reboot of another voter waits for `jovial recover vouch`, which loses nothing if the
rebooted disks are intact. To keep that rare, a stale replica counts as unverified as soon as its rejoin entry is committed, so a
power loss during a long rebuild still needs no operator. It takes that entry as its vote floor. That keeps a removed voter from
winning with the empty replica after a vouch. The model at first lacked the floor, which three voters do not need. With five voters and two wipes it then
elects a second leader of one term, through the two empty replicas. That check is ignored in CI, so this showed only at the release of 0.7.0.

**Tests.** `elect_no_leader_from_a_wiped_and_a_rolled_back_disk`, `survive_a_power_loss_while_a_wiped_disk_catches_up`, and the
scenario `WIPE_AND_ROLLBACK` of the model. The simulator overlaps the two faults, and vouches where a reboot has stopped a group.

# A damaged log just after a voter's removal stopped a group

**Found by** the simulator, in seed 7203131. It was not repeated on real processes. Release 0.4.0 has the same rule.

**Symptoms.** A partition never elected a leader, although two of its three voters were trusted and one of them had every committed entry.
No safety check failed.

**Cause.** While node 1 was down, leader 3 changed the voters from 1, 2, 3, 5 to 1, 2, 3, and node 5 destroyed its replica.
Node 2 restarted. A commit index alone causes no write, so the removal was pending for it again. Damage to the log of node 3 then left
a vote floor at entry 20, which no other node had, so node 3 voted for nobody. Node 2 had the votes of nodes 1 and 2, and the stale one of node 5.
They are a recovery quorum of the four, and a trusted majority of the three. But `Quorum::is_reached` accepted a recovery quorum only
with a *recovery* quorum of the pending membership, which is 3 of 3.

**Fix.** Either kind of quorum of the pending membership suffices. The supporters are then a quorum of each membership by itself: they could
act if the removal had never been appended, and also if it had been applied. So they intersect every quorum of either in a replica that has
forgotten nothing. The `replication` model has the new rule.

**The second half.** If the removed node was down too, two of four voters remained, and neither knew that the removal was committed.
A voter now leaves in two entries, as `zone-loss-during-move.md` describes. The second one carries the commit index of the first, so a quorum has synced
that index before the node is gone.

**Tests.** `elect_after_voter_removal_beside_a_damaged_log`, as a unit test and with the seed.
`elect_no_leader_after_voter_removal_beside_a_damaged_log_and_a_reboot` shows that an unverified voter does not count toward that majority.
`elect_without_the_removed_voter_beside_a_damaged_log` covers the second half.

**Cost.** None.

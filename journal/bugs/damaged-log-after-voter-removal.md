# A damaged log just after a voter's removal stopped a group (partly open)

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

**Still open.** If the removed node is down too, two of four voters remain, and neither knows that the removal is committed.
The group resumes when the removed node returns. A forced recovery onto the longest log
keeps every committed entry. Syncing the commit index of a membership entry would shorten the window but not close it, since the
follower may never receive that index. Closing it needs a removed voter to stay until a majority has synced that index, which was not implemented.

**Tests.** `elect_after_voter_removal_beside_a_damaged_log`, as a unit test and with the seed.
`elect_no_leader_after_voter_removal_beside_a_damaged_log_and_a_reboot` shows that an unverified voter does not count toward that majority.
`elect_without_the_removed_voter_beside_a_damaged_log` is expected to fail.

**Cost.** None.

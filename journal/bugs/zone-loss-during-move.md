# The loss of one zone stopped a group that was moving a replica

**Found by** a tester of large clusters and changes of their shape.

**Symptoms.** With three zones, up to four partitions had no leader until the lost zone returned. Their voters were in the zones a, a, b and c.
The balancer starts such moves by itself, and the authority had the same window.

**Cause.** A leader promoted the new voter, and removed the old one in a later entry. In between, the quorum was three of four, and one zone had two.

**Fix.** One entry replaces all voters that change, and `Quorum::is_reached` needs a quorum of the applied and of each pending membership. That one rule
replaces three: for reads, for commits and for elections. The entry's format is the same, and release 0.6.0 already needs both quorums for its elections and for later
entries, so the change needs no cluster version.

| Option | Result |
|---|---|
| Remove the old voter first | The voters b and c survive the loss of neither zone |
| Replace one voter at a time | a1, b1, c can pass through b1, b2, c, unless the replica layer knows the zones |
| Commit the entry itself with the old voters alone, as before | Committed on a1 and b, it leaves no electable log if b is lost |
| Remove the old voter in that entry | It deletes its replica while a quorum may not know of the commit, and still need its vote. So it stays a learner for one more entry |
| Let only a voter of the pending membership campaign | The model found a stop in four steps. The entry reaches nobody, c wins the next term, its first entry reaches only the learner, and c is lost. The old leader then needs the learner's vote, whose log is later |
| Let only a learner campaign that has refused a vote for its longer log | A tester of this change found a stop with no fault but one lost heartbeat: if all voters are replaced, the old ones can apply that first, and then nobody asks for a vote. The model had missed it, since it let any node campaign |
| **Let both campaign** | The model now has the real triggers, and needs each. Such a learner counts in no quorum, never serves, and resigns once its first entry is committed |

**The catalog's targets.** The same tester found that the authority and the catalog still shrank from five voters to three through four, since the balancer removed
one replica in each plan. It now removes, and adds, both in one. It also found that a growth which had lost a zone blocked `node remove`: a replica that never became
a voter now leaves the target without a condition.

**Tests.** `give_the_authority_no_target_of_four_voters` and `remove_a_zone_that_was_lost_while_the_authority_grew` cover the targets. `replica::tests::zones` loses each zone at each step of seven changes, with three and five voters. The `replication` model has the property `ZoneTolerance`,
which the earlier steps violate. `elect_after_a_lost_leader_left_the_longest_log_on_a_learner` has the model's counterexample.

**Cost.** None for commits. A move logs as many entries as before. A move of several voters waits for its slowest copy, unless a voter that leaves is down.

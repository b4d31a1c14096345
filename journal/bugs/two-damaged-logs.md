# Two logs that each lost another entry stopped a group

**Found by** a review of the journal, and shown by a tester of disks.

**Symptoms.** One bit flipped in the logs of two nodes, in different entries. Both replicas were stale, and the group waited for
`recover quorum` although the third was intact.

**Cause.** A replica that lost an entry was treated as if it had forgotten everything, even if its last write was intact.

**Fix.** Each write records the position of the group's last entry. If that write survives, the replica keeps its term and vote, takes the
position as its vote floor, and is unverified. It votes as it would have with the whole log, and does not campaign until it is repaired.

**Tests.** `elect_the_intact_log_when_two_others_know_what_they_lost`, the model's scenario `TWO_DAMAGED_RECORDS`, and a fault of the
simulator. Four tests of `jovial-log` expected `Stale` for such a group, and now
expect the exact term, vote and floor.

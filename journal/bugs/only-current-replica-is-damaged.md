# A partition stops if its only current replica is damaged

**Found by** the simulator, in five seeds of the `replica` profile.

**Symptoms.** "No progress after the faults". A damaged replica wins each election, fails to send the snapshot that both followers need,
and steps down. No safety check fails.

**Cause.** Three faults meet in one group. One replica lags, one loses its disk, and the third is damaged after it has truncated its log.
The simulator allows one disk loss at a time, but `corrupt-data` also damages the peers of that node. In seed 7043798 the wipe comes
first, and in the others the damage. The guarantees cover one lost disk, or damage on every replica, but not both.

**Proof that no intact copy exists.** These are all replicas of each group at the end of the run, at `6c948bf`:

| Seed | Damaged: checkpoint, first log entry | Lagging: checkpoint, last log entry | Wiped or rolled back | Entries only in the damaged checkpoint |
|---|---|---|---|---|
| 7016877 | 874, 857 | 757, 758 | Checkpoint 757 | 759 to 856 |
| 7019603 | 786, 780 | 705, 706 | Empty | 707 to 779 |
| 7043798 | 91, 73 | 41, none | Checkpoint 41 | 42 to 72 |
| 7067213 | 473, 471 | 450 (damaged too), 454 | Empty | 455 to 470 |
| 7097633 | 793, 794 | 779, 783 | Empty | 784 to 793 |

A leader sends a snapshot only if its archive lacks the follower's next entry too. The simulator's damage has no location, so it may be in
the updates of that entry, which no other disk has. The simulator was therefore wrong to require a repair. This does not
prove that every such damage is beyond repair: see below.

**Fix of the simulator.** It compares the disks before and after each disk fault, and records a damaged checkpoint that the fault has made
the only copy of an entry, provided that a wipe or a rollback has removed that entry from a peer.
If that still holds 8 s after the faults, the checkpoint becomes readable again, as after a transient read
error. The group must then converge, with every check and no accepted loss. If no peer has lost the entry in that way, nothing
is recorded and the run fails. The first version lacked that condition, as a tester of restores found by reading it: it also excused a product
that dropped the second copy before the damage. That is still excused if the same entry was lost and replicated again earlier in the run.
Skipping the fault instead would have changed the seeds in which a restart clears the damage.

**Fix of the product.** If the damaged block has only rows that the lagging replica has too, every row is intact somewhere, but the partition stayed
down, also on real processes. A merge needs copies of one checkpoint, since an older copy cannot show that the block had no later
update. The block's CRC can. So an intact replica that cannot reach the requested checkpoint now answers the request for a damaged copy with its own.
The engine keeps that apart from the copies that it merges, and only builds [a candidate](overlapping-damage-is-not-repaired.md) for each damaged block from it.
A candidate that lacks a later update fails the block's length or CRC, and the refusal stays.

After a failed transfer, the sender offers no such copy for 1.75 s, so that the corrupt replica asks its next peer. Release 0.6.0 refuses every such copy.

`jovial recover quorum` does not rebuild the partition while the damaged replica keeps winning elections. It does after that node is wiped.

**Tests.** `converge_after_a_sole_damaged_copy_is_readable_again` has the five seeds. Flow control changed their timing, and
none reached the case any more, so the test also runs seeds with only damage, wipes and isolation until five have reached it. 31 of 497 such seeds do.
`repair_damaged_row_beside_lagging_and_wiped_replicas` was expected to fail before the fix. The engine has `reconstruct_a_block_from_an_earlier_checkpoint` and
`refuse_an_earlier_checkpoint_for_a_block_with_a_later_update`.

**Cost,** counted. A corrupt replica that has asked all peers in vain receives one more copy, and reads the damaged collection twice more. No format changes.

**With other faults.** With pauses, stalled syncs or cut links in place of isolation, 5 of 1,625 such seeds once ended without progress, and their numbers were not recorded.
None of 6,000 does now, although 6% of the first 1,500 reached a sole damaged copy. Which later change ended that is not known.

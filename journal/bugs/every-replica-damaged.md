# A group stayed down when every replica had a damaged block

**Found by** a tester of disks. A tester of the operator's tools found that dropping the damaged table did not help.

**Symptoms.** One bit flipped on each of three replicas, in different rows. Every table of the partition was refused, although each row had two
intact copies. Nothing wrong was served, and no file was deleted.

**Cause.** A replica was repaired only from a whole intact one, and its engine ignored all commands, a drop too.

**Fix.** Replicas flush and merge by themselves, so a block cannot be copied by its address. But at one checkpoint they have the same updates.

1. A corrupt replica that has asked all peers in vain asks for a damaged copy of its own checkpoint.
2. The replica with the earlier checkpoint replays its log to the later one. Writes and flushes read no stored block.
3. The copy travels as an unverified snapshot, which is never installed. The engine reads each collection in key order, changes to another copy
   at each failed checksum, and offers the result to the ordinary repair.

The same merge runs without any copy, which repairs damage outside the live rows. If it fails on a collection that has been dropped since, the
replica replays past the drop. No stored format changes.

Correcting a bit by the CRC was rejected: one in 65,000 wider errors of an 8 KiB block would pass for one, and be served.

**Cost.** Each replica receives up to two copies and rewrites its data, twice if a collection exceeds a memtable.

**Not covered.** A damaged block hides the key range between its neighbours, to the end of the collection if it is the last of its run. If those ranges
[overlap on all replicas](overlapping-damage-is-not-repaired.md) and no block can be reconstructed, the collection must be dropped. 
**Damaged manifests.** A replica that started with a damaged manifest or file directory has no copy to merge: only the manifest says which files are live at which checkpoint, and a guess
could count an update twice. Beside one such replica the other two merge their copies. Beside two, the third's damaged row was not repaired, although their files had it.
Such a replica now sends its files as [an earlier checkpoint](only-current-replica-is-damaged.md), so they only supply a candidate that the block's CRC must confirm. A file's salt is in
the lost manifest, but a CRC is linear, so the header's checksum gives an equivalent one. A corrupt leader without a successor now asks for copies too.
The candidate is wrong, and refused, if the files have later sums of those rows, rows of a committed stage, or both the inputs and the output of a merge.
`repair_one_replica_with_damaged_row_and_two_with_damaged_manifests` was expected to fail before, and the engine has `reconstruct_a_block_from_the_files_of_a_damaged_manifest`.

**The first script was wrong after the fix.** It took one successful read for the end of the repair, and then gave another table 3 s. In 6 of 10 runs
the first read returned the correct rows while all three files were still damaged. The next read then met the repair, which ends 5.3 to 7.5 s after
the damage, and during which the partition's reads wait as documented. The replacement has the same workload and timeouts. It also waits
for intact files on every node, and requires that no read is wrong and that a commit succeeds. It passed 10 of 10 runs, five at a time.

**Tests.** `serve_every_table_after_the_repair_of_running_replicas_that_are_all_damaged`,
`repair_replicas_that_each_have_another_damaged_row`, `report_and_avoid_a_partition_whose_replicas_all_lack_a_row_until_its_table_is_dropped`,
`repair_replicas_that_are_all_damaged_in_different_blocks`, `replay_to_the_later_checkpoint_of_a_damaged_leader_or_follower`, the engine's
`tests/salvage.rs`, and the simulator's fault `corrupt-data`, which now also damages every replica of a group.

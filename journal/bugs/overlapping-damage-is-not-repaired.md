# Overlapping damaged key ranges are not repaired, although each row is intact somewhere (partly open)

**Found by** a review of the fix of [every-replica-damaged.md](every-replica-damaged.md).

**Symptoms.** Three replicas each had one damaged block, in different files. No row was damaged twice, but the blocks' key ranges overlapped.
The partition refused reads until the collection was dropped. Nothing wrong was served.

**Cause.** The repair took each row, with all its updates, from one copy in which every block that may have the row is intact. A damaged block
may have any key between its neighbours, so in the overlap no copy could tell which row is next.

**Fix.** When that merge fails on three copies, it tries to reconstruct their damaged blocks. Where two copies agree on a row, the updates that
the third lacks go into a candidate for its block. A candidate is used only if it has the length in the index and the CRC in the stored frame.
One such block makes its copy complete in that range, and the merge goes on as before. No stored file or format changes.

Each block has one candidate, so a wrong one passes once in 2³², as a damaged block does in any read. The union of the intact blocks,
without that check, is not safe: with the check removed, the tests get a wrong history.

**Cost.** Before a merge of three copies gives up, it reads the collection twice more in each.

**Still open.** These remain refusals:

- The CRC of every overlapping block is lost too, as with a zeroed sector at its start, or an index page of the collection is damaged. Nothing
  else that is stored could confirm a candidate. That needs a second copy of each CRC, and so a new format.
- A row is damaged on two replicas, or one replica has two damaged blocks with the same keys and times. Trying many candidates would weaken the CRC.
- Each block has timestamps below the since that both peers have summed.

**Tests.** `merge_copies_whose_damaged_blocks_overlap_but_share_no_row`, `merge_copies_if_one_overlapping_block_has_kept_its_checksum`,
`reconstruct_overlapping_blocks_of_history_and_of_stages_at_any_since` and `rebuild_the_exact_history_or_nothing_if_all_damage_is_in_one_key_range`.
`merge_copies_whose_overlapping_blocks_have_all_lost_their_checksums` is expected to fail.

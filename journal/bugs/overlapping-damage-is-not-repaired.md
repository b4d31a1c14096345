# Overlapping damaged key ranges are not repaired, although each row is intact somewhere (open)

**Found by** a review of the fix of [every-replica-damaged.md](every-replica-damaged.md).

**Symptoms.** Three replicas each have one damaged block, in different files. No row is damaged twice, but the blocks' key ranges overlap.
The partition refuses reads until the collection is dropped, and it must then be restored. Nothing wrong is served.

**Cause.** The repair takes each row, with all its updates, from one copy in which every block that may have the row is intact. A damaged block
may have any key between its neighbours, so in the overlap no copy can tell which row is next.

**No fix was tried.** The union of the intact blocks is not safe: nothing shows that it has every update of the damaged ones, and replicas sum the
updates below a since differently, so one could count twice. A fix needs proof of completeness, such as rebuilding a block to match its checksum.

**Test.** `merge_copies_whose_damaged_blocks_overlap_but_share_no_row` is expected to fail.

# Two adjacent damaged blocks were not reconstructed

- **Found by** a tester of repairs.
- **Symptom.** One replica had a flipped bit in each of two adjacent blocks, one had lost its disk, and the third lagged but had all their rows. The partition stayed down.
- **Cause.** A damaged block's keys are bounded by the nearest intact ones, so adjacent blocks have the same bounds. Each candidate took the rows of both, and failed its checksum.
- **Fix.** Blocks whose bounds overlap share one candidate, which is cut at the lengths that the index records. Each part must still match its own block's checksum.
  The parts are also tried from the end, so that a block which cannot be reconstructed does not spoil the later ones.
- **Cost,** counted. At most one more checksum for each damaged block. No format changes.
- **Test.** `reconstruct_adjacent_blocks_from_an_earlier_checkpoint`.

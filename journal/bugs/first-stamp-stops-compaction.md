# A new partition could keep all history of an old source

- **Found by** `back_up_a_source_whose_writer_is_inside_a_gap`, which waited in vain for a since to rise in about 1 run of 40 on a loaded machine.
- **Shows as** a source without holds whose since stays at 0. Its upper is before the cluster's start, as with offsets or a backfill.
- **Cause:** a partition's first entry can precede the first published timestamp, and is then stamped at 20 ms. The step from there to the present counted as a jump of the timeline,
  which does not count toward any retention. Jumps are forgotten only when there are 32.
- **Fix:** each round of compaction forgets a jump that begins before the timeline, from cluster version 7 on. There is no cost.
- **Test:** `compact_an_old_source_after_a_first_entry_below_the_timeline`.

# The simulator rejected a correct report of a listen that waits before a gap

- **Found by** the simulator, in seed 7245893 at `746797e`. The store was right.
- **Symptom.** "A writer was told of a read that does not wait", for the last offset.
- **Cause.** A source with offsets was created again, and a listen asked for its updates from offset 0 to a timestamp. A listen stops before a gap,
  so it waited for the last offset, and the writer was told so. The check accepted that only for the gap of a forced recovery.
- **Fix.** It also accepts the last offset if such a listen has a history version on the timeline, which is the end of a gap. **Cost:** none.
- **Tests.** `accept_a_report_of_a_listen_before_the_gap_of_a_replaced_source`, `reject_a_report_of_the_last_offset_without_a_gap`, and the seed in
  `report_a_listen_before_the_gap_of_a_replaced_source_to_its_writer`.

# A short gap in a source became a long one in its view

- **Found by:** a tester of views
- **Symptom:** A source skipped 1 ms during a worker's outage of 10 s. The view was then `compacted` for seconds on both sides.
- **Cause:** A listen's poll covered the whole backlog, and was refused if any of it was in a gap, so the view stopped before the
  gap. It was then recomputed at the latest timestamp, and not at the gap's end.
- **Fix:** A poll ends before a gap, and a listen reports `Compacted` only when its other partitions have reached that point.
  The view then listens through the gap, appends the output of its updates at the gap's end, and keeps its state. If that fails,
  it is rebuilt at the end of that gap.
- **Replaced attempt:** A rebuild at the end of the inputs' last gap refused the times between two gaps of one backlog.
- **Cost:** Two descriptions of the inputs and one append for each gap.
- **Limit:** A view is still recomputed at the latest timestamp if the gap grows under a rebuild that waits at its end, if an input's
  upper is still at the end of the grown gap, or after 16 extensions. The times in between are refused, never wrong. A view that went on waiting
  would neither refuse reads nor release its inputs for as long as the gap grows.
- **Tests:** `skip_only_the_gap_that_source_left_during_outage_of_worker`, `compute_time_between_two_gaps_of_one_backlog` and
  `match_inputs_around_every_gap_of_a_backlog`. `compute_end_of_gap_that_a_lagging_input_extends` covers an extension, and
  `compute_end_of_gap_that_grows_during_a_rebuild` is expected to fail.

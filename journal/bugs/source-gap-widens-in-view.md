# A short gap in a source became a long one in its view

- **Found by:** exploratory testing of views
- **Symptom:** A source skipped 1 ms during a worker's outage of 10 s. The view was then `compacted` for seconds on both sides.
- **Cause:** A listen's poll covered the whole backlog, and was refused if any of it was in a gap, so the view stopped before the
  gap. It was then recomputed at the latest timestamp, and not at the gap's end.
- **Fix:** A poll ends before a gap, and a listen reports `Compacted` only when its other partitions have reached that point.
  A view is rebuilt at the end of each gap, and again if another input extends that gap. At first it was rebuilt only at the end of the
  last, and a tester of the catalog and views showed that a pause of under 1 s then lost the times between two gaps.
- **Cost:** Each gap takes a rebuild of the view's state. A view whose backlog of gaps grows by more than 16 while it works through it
  would never catch up, and still skips to the last.
- **Test:** `skip_only_the_gap_that_source_left_during_outage_of_worker`, `compute_time_between_two_gaps_of_one_backlog`,
  `match_inputs_around_every_gap_of_a_backlog` and the two tests of `check_end_of_extended_gap`.
- **Attempt:** In `1fa34f1`, a listen could cross a gap, so that the view kept its state. It was reverted, since exploratory testing found three hangs in it:
  a view rebuilt itself while a gap ended in the future, never caught up if gaps began at another input's updates, and stopped at 1,024 gaps
  within its retention.
- **Expected failure:** `test_read_view_between_frequent_gaps`.

# A view never began its recomputation

- **Found by** a tester of views.
- **Symptom.** Reads downstream of a failed view hung for 10 s while the worker spun. A view of a view that lagged by
  more than 10 s never recovered. A view of a source with offsets was accepted, never computed, and pinned the source.
- **Cause.** The worker took an exact hold at the latest time. That chased a failed view's growing gap until its timeout,
  and each attempt picked a later time than a lagging input could reach.
- **Fix.** The worker picks one timestamp, and its listen waits for it without a timeout or fails at a gap. The controller
  holds a new view's inputs at its creation, not at 0. A source with offsets is refused as an input.
- **Tests** in `view_inputs.rs`: `recompute_view_whose_input_lags_beyond_the_timeout`, `refuse_view_of_source_with_offsets`
  and `refuse_views_and_end_listen_after_drop_of_closed_source`.

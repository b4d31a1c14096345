# Waiting callers never learned of a drop

- **Found by** testers of views and of the Rust client.
- **Symptom.** While a dropped collection was held, `wait_for_reader`, `wait_for_upper`, `scan_updates` at `Freshest` and
  `jovial frontiers` did not report the drop. A view or a listen that waited for a stalled source, or a view whose append
  was refused, kept its holds on a dropped table. A view that was dropped as a collection stayed assigned.
- **Cause.** Each relied on a later request failing, and sent none, or one that a held collection still accepts.
- **Fix.** The leader refuses those requests. A listen whose buffer is full, a frontier wait and a view that has appended
  nothing for 5 s ask whether a collection was dropped. The controller does not assign a view whose output is dropped.
- **Cost.** One query a second for each such waiter, and one in 5 s for each stalled view.
- **Tests** in `view_inputs.rs`: `report_drop_of_held_table_to_frontier_watch_and_read_of_updates`,
  `report_drop_of_table_that_waits_for_stalled_source` and `compact_closed_source_under_its_view_and_unassign_dropped_view`.

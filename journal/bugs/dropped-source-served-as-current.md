# Listens, views and sessions served a dropped source as current

- **Found by** testers of views, of the Rust client and of the session API. The variant with a recovery was a documented limit.
- **Symptom.** After a closed source, or one ahead of the timeline, was replaced, its views returned the old rows for good,
  a listen with a table went on without an error, and a session that had cached the name read the old rows at a new
  timestamp. After a forced recovery, a view kept the output of a lost append. A source's row an hour ahead stopped every
  listen and view that also read a table, and a view of a closed source pinned that source.
- **Cause.** Readers followed a source up to its own upper. A view's upper that is beyond the present cannot be taken back,
  and the leader compared a read of a dropped source with its upper, not with the time of the drop.
- **Fix.** Views, and listens that include a table, read a source only up to its partition's published closed timestamp.
  A drop and a recovery are stamped above that. A listen ends at the drop of any target, and a read of a dropped source
  at a later time is `not_found`, unless that time is held or the read has a history version. A poll whose only new
  writes lie in the future waits, so it does not spin.
- **Cost.** A view cannot be read ahead of the present, and a view of closed sources appends progress twice a second. A
  source's update that was written ahead reaches such a listen up to one progress interval late. A view that 0.4.0 left
  ahead must be created again, which `jovial status` says.
- **Tests** in `view_inputs.rs`: `refuse_views_and_end_listen_after_drop_of_closed_source`,
  `read_successor_of_closed_source_through_session_that_cached_its_name`, `follow_table_beside_source_with_future_update`
  and `compact_closed_source_under_its_view_and_unassign_dropped_view`.

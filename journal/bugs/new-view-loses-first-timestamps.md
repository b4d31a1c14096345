# A new view lost its first timestamps while its controller was paused

- **Found by** a tester of histories. Release 0.4.0 has it too.
- **Symptom.** A view was created while its only controller was paused for 7 s, less than its lease. A read at the next
  commit's timestamp waited, and was then refused as `compacted` for good.
- **Cause.** Nobody held the inputs at `created_at` until a controller saw the definition. The default retention is 5 s.
- **Fix.** `create_views` holds the inputs before it picks `created_at`, until the views are computed or dropped, and for
  at most 20 s. It does not wait for that. If the creator exits, the store keeps the hold until 20 s after the last renewal.
- **Rejected.** Waiting for the controller's hold would delay a creation by the whole pause. A hold with no timeout would
  let a view on a cluster that never runs stop compaction.
- **Cost.** Two more round trips per creation, and two requests a second until the release. The inputs' compaction waits
  for up to 20 s if the cluster is not running or the creator exits, as `jovial view create` does.
- **Not covered.** A cluster that starts after the release computes the view from the latest timestamp, like any that was
  silent. A restore takes no such hold: its views are refused until they are recomputed.
- **Tests** in `views.rs`: `keep_first_timestamps_of_view_while_controller_is_paused` and
  `keep_first_timestamps_of_view_after_its_creator_closes_lease`. `release_creation_hold_if_cluster_has_no_controller`
  checks the timeout.

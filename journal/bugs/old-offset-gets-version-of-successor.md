# Three calls took a dropped source's offset for its successor's

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** `add_holds` with `at_least` returned a plain offset as a position of the new history. `advance_savepoint` and `downgrade_holds` released the new history up to an old position.
- **Cause:** `AdvanceSavepointRequest` and `DowngradeHoldsRequest` had no history version, and `at_least` checked one only if it was given.
- **Fix:** Both requests and `savepoint advance` take versions, and refuse another history's. `check_unversioned_bounds` refuses a position that needs a version and has none:
  always for a new hold, and for a downgrade or an advance if the source has replaced another. Their caller has named the history before, so a first history needs no proof.
  `jovial read --freshest` and Python's `split_snapshot` take a version too.
- **Cost:** Those calls need a version where a plain offset passed. Rust's `ReadHold::downgrade` cannot fail, and still applies an offset to the history that it holds.
- **Open:** A downgrade or an advance over gRPC or HTTP is checked [only if it asks](session-refuses-offsets-of-earlier-client.md).
- **Tests:** `test_refuse_offset_of_dropped_source`, `test_refuse_offset_of_dropped_source_in_savepoint_command`, `test_read_future_row_at_freshest_time_with_version`

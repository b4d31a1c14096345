# Three calls took a dropped source's offset for its successor's

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** `add_holds` with `at_least` returned a plain offset as a position of the new history. `advance_savepoint` and `downgrade_holds` released the new history up to an old position.
- **Cause:** `AdvanceSavepointRequest` and `DowngradeHoldsRequest` had no history version, and `at_least` checked one only if it was given.
- **Fix:** Both requests and `savepoint advance` take versions, and refuse another history's. `check_unversioned_bounds` refuses a position that needs a version and has none:
  always for a new hold, and for a downgrade or an advance if the source has replaced another. Their caller has named the history before, so a first history needs no proof.
  `jovial read --freshest` and Python's `split_snapshot` take a version too.
- **Cost:** Those calls need a version where a plain offset passed. That includes [Python 0.6.0](session-refuses-offsets-of-earlier-client.md).
- **Rust's `ReadHold::downgrade`** ignores a handle with another version than the held one's. **Open:** it still applies a plain offset, as do `downgrade_all`, `downgrade_each` and an `AtLeast` acquire.
  The caller's own hold is then higher than it meant, and a read at that offset is `Compacted`, so no wrong row is returned. A downgrade is synchronous and has no result. It could only ignore
  the offset, and a correct program on a re-created source would then stop that source's compaction for ever, with no error. A check needs an asynchronous, fallible call in its place, which was not built.
- **Tests:** `test_refuse_offset_of_dropped_source`, `test_refuse_offset_of_dropped_source_in_savepoint_command`, `test_read_future_row_at_freshest_time_with_version`, `ignore_downgrade_with_version_of_dropped_source`.
  `ignore_downgrade_to_plain_offset_of_dropped_source` is expected to fail.

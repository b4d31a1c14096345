# Three calls take a dropped source's offset for its successor's (open)

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** `add_holds` with `at_least` returned a plain offset as a position of the new history. `advance_savepoint` and `downgrade_holds` released the new history up to an old position.
- **Cause:** `AdvanceSavepointRequest` and `DowngradeHoldsRequest` have no history version, and `at_least` checks one only if it is given.
- **Why it is open:** No fix has been tried.
- **Test:** `test_refuse_offset_of_dropped_source`

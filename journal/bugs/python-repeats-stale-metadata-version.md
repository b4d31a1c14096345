# Python's `read_then_write` repeated a stale metadata version until its timeout

- **Found by** a tester of the clients, from reading.
- **Symptom:** a plan that required an old version ran again and again for 30 s, each time with a turn on its targets.
- **Cause:** every `ConflictError` caused a repeat, though a version never returns to an earlier value.
- **Fix:** after two conflicts with the same required versions, the client compares them with the current ones, and raises if one differs.
  A plan that looks the version up on each call is still repeated.
- **Test:** `test_repeat_plan_with_stale_metadata_version_once`.

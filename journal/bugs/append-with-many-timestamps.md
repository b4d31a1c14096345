# An append with many timestamps exceeded the limit on stages

- **Found by:** testers of the client library and of views
- **Symptom:** Appends of 3 to 10 MB with one row per timestamp failed, and a worker that caught up lost timestamps
  of its views.
- **Cause:** Each timestamp was a stage, and a request counted only the bytes of its rows.
- **Fix:** One stage has all updates of an append, with their timestamps (`StageUpdates`). The partition checks
  their bounds at the commit, and the storage engine attaches them unchanged. A timestamp counts 48 bytes toward a
  request. Cost: a field in stages, and a reserved commit timestamp in manifests.
- **Test:** `append_one_row_at_each_of_many_timestamps` in `tests/client/large_writes.rs`, and the storage engine's
  random commands.

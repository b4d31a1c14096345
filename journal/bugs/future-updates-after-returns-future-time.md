# A latest read of updates returns a future timestamp

- **Found by:** a tester of this release's fixes
- **Symptom:** With `updates_after` 5 s ahead and two partitions, a latest read returned that time at once, and the next commit was below it.
- **Cause:** The read raised its timestamp to `updates_after`, and no partition then had anything to wait for.
- **Fix:** It is `invalid`.
- **Test:** `test_refuse_latest_updates_after_future_time`

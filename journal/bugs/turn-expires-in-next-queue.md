# `read_then_write` starved on hot keys of two partitions

- **Found by** a tester of the core.
- **Symptom:** with no fault, some callers failed as `conflict` after their whole timeout.
- **Cause:** the turn on the first partition ran out while its owner waited for the second.
- **Fix:** a caller that waits renews the turns that it has, for up to 5 s. A paused one renews nothing.
  **Cost:** other transactions of several partitions that write those ranges are retried for that long.
- **Test:** [Locks](../hot-keys.md) have replaced turns. `keep_renewed_lock_up_to_its_maximum_duration`.

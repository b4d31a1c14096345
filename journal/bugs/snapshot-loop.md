# A follower received snapshots without end

- **Found by:** a tester of disks and membership
- **Symptom:** A replaced disk got five complete snapshots in 88 s and did not catch up, while its peers' disks were three
  quarters full.
- **Cause:** The archive needed twice the reserve and the replica to be free. Without it, the entries written during a
  transfer were gone when it ended. Writes faster than twice the snapshot rate had the same effect on any disk.
- **Fix:** The archive may use all space until the disk would be nearly full, and is dropped if it becomes so. From the second
  snapshot in a row, that is its only limit. A first version [refused writes](slow-follower-refuses-writes.md) instead.
- **Test:** `keep_archive_until_the_disk_is_nearly_full` in `jovial-storage`, and
  `accept_rows_until_a_follower_that_snapshots_overtake_has_caught_up` in `jovial-core`.

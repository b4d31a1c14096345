# Slow plans starved a blind write to several partitions

- **Found by** a tester of the fixes, as a regression of [slow-plan-loses-its-turn.md](slow-plan-loses-its-turn.md).
- **Symptom:** six partitions each had a hot key with plans of 1 to 3.5 s. 14 of 21 blind commits to all six were `unavailable` after 10 s.
- **Cause:** a partition's pause ended, and its next extended turn began, while another partition's turn still refused the write.
- **Fix:** an extended or renewed turn does not refuse a write without a reservation whose first attempt was over 250 ms before the turn's start.
  As on one partition, the write waits only for the long turns that it found. No commit then failed, and the slowest took 4.1 s, or 5.2 s when
  half of the turns' owners stalled for 12 s.
- **Cost:** the plan of such a turn conflicts, so [slow plans starved](blind-writes-starve-slow-plan.md) beside repeated writes to hot keys of several partitions: 4 of 147 calls failed.
  With one hot key, none did.
- **Test:** [Locks](../hot-keys.md) have replaced turns. `admit_write_whose_partitions_all_have_locks` includes slow plans and paused owners.

# Turns on three partitions starved a blind write

- **Found by** a tester of the clients.
- **Symptom:** each of three partitions had a hot key with six `read_then_write` callers. A blind commit to all three keys was `unavailable`
  after 10 s, three or four times in 40 s.
- **Cause:** a partition paused its turns for as long as the one that had refused the write. These pauses were at unrelated times and shorter
  than the client's retry delay, so no retry found all three.
- **Fix:** a pause is rounded up to end at a power of two milliseconds after the write's first attempt, or at a multiple of 1,024 ms. All
  partitions know that time, so their pauses end together, and they grow with the retry delay. With plans of 0, 20, 100 and 400 ms, no commit then
  failed, and the slowest took 0.8 s. Pauses that only grew with the write's age left it at 4.1 s.
- **Cost:** turns wait longer after they refuse such a write, by less than its age at the pause's end and at most 1,024 ms. Beside an unbroken series of such writes, 1,256
  plans of 20 ms committed in 40 s instead of 3,132.
- **Test:** [Locks](../hot-keys.md) have replaced turns. `admit_write_whose_partitions_all_have_locks`.

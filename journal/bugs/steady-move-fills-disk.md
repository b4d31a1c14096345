# A move that only kept up with its writes filled the disk

- **Found by:** a tester's script for [an earlier bug](move-fills-disk.md), on a loaded machine
- **Symptom:** Under 50 MB/s of inserts and retractions, a node's data directory grew from 1.1 to 5.7 GiB in 18 s, and the
  move had not ended. One node with a delay in each sync repeats it. Its memory stays at about half of the limit.
- **Cause:** The origin failed a move only when the writes exceeded the copy by 128 MiB. A copy at about the rate of the writes
  has no such backlog, so it ran for three rounds, each as large as the collection with its history. Both partitions keep all
  those updates, at up to three times their size, and they shared the disk.
- **Fix:** Only half of the copied bytes count against the writes. A move copies at most the collection and the writes, so
  the writes stay below the collection's size plus 256 MiB at every rate. With 25 MB/s and syncs of 2.5 ms, the move is abandoned at
  1.8 GiB. Before, it was still running at 2.7 GiB. Throttling the writers instead would let a slow destination stop a healthy table.
- **Cost:** A large move under writes of 50% to 75% of its copy rate used to finish, and is now abandoned. A page counts as
  256 KiB, so rows larger than that lower the tolerated rate further. As before, staged writes are not counted and a new leader
  counts writes from zero, which leaves both to the rule of three rounds.
- **Test:** `bound_writes_during_a_move_at_every_write_rate` in `jovial-core`.

# A call that named thousands of moving collections timed out

- **Found by** a tester.
- **Symptom.** While 2,000 tables moved to one partition, a read or a commit of them all was `unavailable` at its timeout.
- **Cause.** The moves follow each other without a break, so at each attempt one table was frozen, or had moved since the lookup.
- **Fix.** A partition with over 256 imports starts none for 1 s of every 3 s. The pauses follow the timeline, so they coincide on all partitions.
  A latest read of tables was also `compacted` once three of its timestamps had waited beyond the retention. It now picks new ones until its timeout.
- **Not chosen.** A pause on demand needs a message from whichever replica refuses a read. Splitting a refused request helps reads, but no commit.
- **Cost.** Counted: such a move takes up to half as long again. The balancer's moves of a tenant are smaller.
- **Test.** `test_serve_wide_calls_during_bulk_move`.

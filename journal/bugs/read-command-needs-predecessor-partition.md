# `read --at` of a live table needed the partition of its dropped predecessor

- **Found by:** a tester of reads
- **Symptom:** With that partition down, the read was `unavailable`, although a latest read succeeded.
- **Cause:** Since [an earlier fix](tenant-cannot-read-held-dropped-table.md), `read`, `export` and `checksum` with `--at` described the dropped collections of a name first.
- **Fix:** They describe the live collections concurrently, and use those as soon as each is known to have existed at the timestamp. For an offset, the history version decides.
- **Cost:** One more request to each partition with `--at`.
- **Tests:** `read_live_table_without_partition_of_its_predecessor`, and `read_dropped_table_without_partition_of_its_successor` for the converse

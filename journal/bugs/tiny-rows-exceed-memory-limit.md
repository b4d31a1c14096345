# Tiny rows exceeded the memory limit

- **Found by** a tester of the storage engine.
- **Shows as** a peak of 324 to 434 MiB under `--memory-limit 256MiB`, on one node that takes about 2 million rows a second with keys of 2 bytes and empty values, and a few point reads.
  Release 0.6.0 had 300 MiB, and values of 100 bytes have 185.
- **Cause:** `Segment::memory_bytes` allowed 48 bytes for each write, but a segment's sort index and key codes grow with its rows.
- **Fix:** it counts 24 bytes for each write and 24 for each row.
- **Cost, counted:** a write's rows are decoded once more. Memtables of rows of 100 bytes hold up to a fifth fewer, so they are flushed that much sooner.
- **Test:** `count_the_index_and_the_key_codes_of_tiny_rows`.

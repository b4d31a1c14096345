# Tiny rows exceed the memory limit (open)

- **Found by** a tester of the storage engine.
- **Shows as** a peak of 324 to 434 MiB under `--memory-limit 256MiB`, on one node that takes about 2 million rows a second with keys of 2 bytes and empty values, and a few point reads.
  Release 0.6.0 had 300 MiB, and values of 100 bytes have 185.
- **Cause, from the code:** `Segment::memory_bytes` allows 48 bytes for each write, but a segment's sort indexes and key codes grow with its rows.
- **Fix (untried):** charge about 32 bytes for each row. There is no test yet.

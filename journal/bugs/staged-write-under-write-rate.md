# A staged write never finished under a write rate

- **Found by:** a tester of views
- **Symptom:** A view of 5 MB at 200 KiB/s started again from nothing, over and over.
- **Cause:** Chunks in flight competed for the rate, each with a fixed deadline. The final commit could be refused
  for what its own chunks had used.
- **Fix:** A refused chunk or commit is sent again after its retry-after, and the timeout begins anew whenever a
  chunk is stored. Cost: a staged write that hits a storage quota takes up to two more timeouts to fail.
- **Test:** `finish_a_staged_write_whose_chunks_each_outlast_the_timeout_at_the_write_rate` in
  `tests/client/quotas.rs`.

# A crash during `recover quorum` let commits go below `--min-timestamp`

- **Found by:** a developer, from a lead of a tester of the fixes for storage and recovery
- **Symptom:** The authority's survivor was killed just after the forcing. A session then committed an hour below the bound, on a partition that
  had kept its quorum, in 2 of 2 runs. The repeated command failed with `conflict`.
- **Cause:** The forcing was durable and the bound was not. [The first fix](repeated-recovery-ignores-min-timestamp.md) held back only rebuilt partitions.
- **Fix:** The request that forces the authority carries the bounds. They are logged just before its membership entry, and raise the timeline's ceiling.
- **Cost:** One more kind of entry in version 3.
- **Test:** `resume_above_min_timestamp_after_a_crash_of_the_survivor`

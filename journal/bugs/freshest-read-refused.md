# A `Freshest` read on one partition was `compacted` where it should wait or read lower

- **Found by** testers of the client library, of views and of recorded histories.
- **Symptom:** it failed at once if a source was below another target's since, or ended in a gap. On two partitions it succeeded.
- **Cause:** the leader had its own rule for the timestamp, which ignored gaps and never waited for a source.
- **Fix:** the leader and the client share `find_readable_timestamp`.
- **Test:** `read_freshest_below_gap_and_wait_for_source_below_since`.

# A drop that shared its log entry with a compaction made a name need history versions for good

- **Found by:** CI on a busy machine, once. The cause was found by reading, and 60 repeats of that test did not fail.
- **Symptom:** A table that replaced a closed source refused reads at a given timestamp, although the source was never read ahead of the present.
- **Cause:** The leader decided at the drop whether it had seen all reads of the source. If the same entry deleted the source, it found no state.
- **Fix:** It marks the source at its creation, and removes the mark at a move.
- **Test:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `answer_ahead_of_the_present_only_with_a_history_version`. A leader no longer records which times were read.

# Overlapping reads that wait for a source stop compaction (open)

- **Found by** a tester of the fix for [a read of one source](read-of-one-source-takes-no-hold.md).
- **Symptom.** Three callers repeated latest reads of a source that lagged by 1.5 s. After 60 s its since was 58 s behind. With that fix reverted,
  only reads of several targets take this hold.
- **Cause.** A waiting read holds the current since, so each hold inherits the since that the previous one kept.
- **Not tried.** A `Skippable` hold at the read's own timestamp, which a latest read would have to choose first.
- **Test.** `hold_nothing_below_the_timestamp_of_a_waiting_read` is expected to fail.

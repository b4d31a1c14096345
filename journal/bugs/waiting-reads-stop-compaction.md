# Overlapping reads that waited for a source stopped compaction

- **Found by** a tester of the fix for [a read of one source](read-of-one-source-takes-no-hold.md).
- **Symptom.** Three callers repeated latest reads of a source that lagged by 1.5 s. After 60 s its since was 58 s behind.
- **Cause.** A waiting read held the current since, so each hold inherited the since that the previous one kept.
- **Fix.** It takes a `Skippable` hold at its own timestamp, or where its updates start. Two cases differ:
  - A read at a future time holds the present. A hold at that time would let it [reach a dropped source](waiting-read-reaches-dropped-source.md).
  - A `Freshest` read waits at the highest since, which would be inherited too. It uses the since that the retention alone would give.
- **Cost.** One request for a timestamp before the hold, and a second hold if the read then has several pages.
- **Tests.** `hold_nothing_below_the_timestamp_of_a_waiting_read` and `inherit_no_earlier_hold_in_a_waiting_read`. What the hold must not change is in
  `refuse_waiting_read_after_the_drop_of_its_closed_source` and `let_writer_skip_the_timestamp_of_a_waiting_read`.
  The first of these two fails if the hold is at the future time, and the second if it is `AtLeast`.

# A reader with a fast clock saw a replaced source's new history ahead of the present

- **Found by** a review of [a related fix](waiting-read-skips-history-check.md).
- **Symptom:** with its clock an hour ahead, `jovial read --at` gave a second answer for a future time of a restored source.
- **Cause:** a client without a lease took every time below its system clock for a past one.
- **Fix:** only an estimate that follows the store, or the store's own timestamp, proves that a time has passed.
- **Cost:** a client that has never opened a lease sends one more request to read a source at a given time, or two if it was replaced.
- **Test:** `refuse_future_time_of_replaced_source_to_reader_with_fast_clock`.

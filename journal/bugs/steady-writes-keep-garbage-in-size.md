# A table with steady writes is billed for deleted rows

- **Found by** a review of the manual: one page called `stored_bytes` free of garbage, and another allowed 1/16.
- **Symptom.** 200 kB of a table of 10 MB were deleted, beside two small inserts a second. For the next minute, until the run ended, `stored_bytes` was 400 kB too high.
- **Cause.** A size includes rows that have cancelled until the next scan. That comes once 1/32 of the collection has changed, or once its since has passed its last write, which steady writes prevent.
- **Open.** A scan after each retraction would read a large table all the time. One in every few minutes for a table with retractions would bound the error's duration.
- **Test,** an expected failure: `test_count_no_deleted_rows_of_table_with_steady_writes`.

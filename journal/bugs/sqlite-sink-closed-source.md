# The SQLite sink exited at a closed source

- **Found by:** testers of clients and of outside assumptions
- **Symptom:** It failed with "out of range integral type conversion", without the rows of the closing append.
- **Cause:** The upper 2^64 - 1 does not fit in SQLite's signed integers.
- **Fix:** It stores the upper's bits. Cost: none.
- **Test:** `store_the_append_that_closes_a_source` in `client/sinks.rs`.

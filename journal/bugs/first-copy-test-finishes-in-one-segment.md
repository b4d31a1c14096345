# The test of an interrupted first copy could finish in one segment

- **Found by** the CI, once in four runs.
- **Shows as** "one segment has copied everything" in `keep_the_progress_of_a_first_copy_that_is_interrupted`.
- **Cause, from the code:** the test's set-up. It assumed that waiting uploads stop a segment before it has started the copies of 20 tables. But each fast first page allows one more scan,
  and each finished scan doubles the tables in the next. So a favourable order of pages starts all 20 before four parts are full. The backup was correct.
- **Fix:** the test adds 20 tables at a time until a segment leaves some. Its assertions are the same. The product is unchanged.

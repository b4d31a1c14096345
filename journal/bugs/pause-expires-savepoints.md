# A pause of the store expired savepoints

- **Found by:** a tester of the catalog
- **Symptom:** After all nodes were paused for longer than its time to live, a savepoint was gone.
- **Cause:** The resumed leader still had its term, and logged the whole interval.
- **Fix:** One entry logs at most 2 s. Cost: under a slower catalog a savepoint lasts longer.
- **Test:** `count_no_pause_of_the_store_against_a_savepoint` in `control/tests/names.rs`.

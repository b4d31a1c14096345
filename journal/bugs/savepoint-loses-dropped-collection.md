# A savepoint's dropped collection was not found by its name

- **Found by:** a tester of the catalog, and a review
- **Symptom:** `GetSavepoint` succeeded, and a read failed: for a closed source, and for a renamed table that was older than the name's previous owner.
- **Cause:** The lookup required a time before the drop even with a history version, and stopped at the first id that was created early enough.
- **Fix:** It ranks all dropped collections of the name, by history version and then by interval. Cost: a lookup that matches none visits them all.
- **Test:** The two `test_read_dropped_*` tests of a savepoint at the end of `test_renames.py`.

# The documented sink kept its savepoint on a swapped-out collection

- **Found by:** a tester who followed the manual
- **Symptom:** After a swap the savepoint protected the wrong collection. After its drop, every start raised `AlreadyExistsError`.
- **Cause:** The loop took `not_found` to mean that the savepoint was missing.
- **Fix:** The loop drops the savepoint before each snapshot. Cost: none.
- **Test:** `test_run_documented_sink_across_swap` in the Python client's `test_savepoints.py`.

# `read_then_write` raised a definite error after its plan had committed

- **Found by** a tester of the Python client.
- **Showed as** `InvalidError` with the row stored, when the plan called `transaction.commit()`.
- **Cause:** the second `commit` refused a finished transaction, whatever its outcome.
- **Fix:** it repeats the timestamp, or the `IndeterminateError`.
- **Test:** `test_return_result_of_plan_that_commits` in `clients/python/tests/test_client.py`.

# Python repeated a plan whose own condition failed

**Found by** a tester of the clients.
**Showed as** 254 runs of a `read_then_write` plan with a failing `require_absent`, until the timeout.
**Cause:** only a stale metadata version ended the repeats.
**Fix:** so does a required value that was wrong after the previous conflict. It costs one read for each conflict of such a plan.
**Test:** `test_stop_plan_whose_own_condition_keeps_failing` in `clients/python/tests/test_keyed.py`.

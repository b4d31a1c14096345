# `read_then_write` ignored the precondition of a plan that wrote nothing

- **Found by** a tester who followed up open leads.
- **Symptom:** the call succeeded, although the range that the plan required to be unchanged had changed.
- **Cause:** the test for an empty transaction omitted the preconditions.
- **Fix:** such a plan is committed, and repeated after a conflict.
- **Test:** `check_precondition_of_plan_that_writes_nothing`.

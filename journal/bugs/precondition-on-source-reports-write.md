# A precondition on a view is refused as a write

- **Found by** a tester of clients.
- **Symptom.** `read_then_write` of a view failed with "is a source, which only its write handle writes", although the plan wrote only a table.
- **Cause.** Only tables take preconditions, and `Partition::get_writable` has one message for those and for writes.
- **Fix.** The refusal is right, and its message now names both causes. It costs nothing.
- **Test.** `test_name_precondition_as_cause_of_refusal_on_source`.

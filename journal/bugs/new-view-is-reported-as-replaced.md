# The refusal of a new view's read at timestamp 0 named a wrong cause

- **Found by** a tester of histories. No release has it.
- **Symptom.** The message said that the view "was created again, restored or recovered", and asked for a history version. `Compacted` itself is right:
  a view's first append skips every earlier timestamp. No hold is broken, since an `Exact` hold at 0 is refused too.
- **Cause.** A view is created hidden, like a restored source, and so has a history version.
- **Fix.** The message for a derived source says that a view has no contents there. The same reads are refused. **Cost:** none.
- **Test.** `report_no_replacement_when_a_new_view_is_read_at_zero`.

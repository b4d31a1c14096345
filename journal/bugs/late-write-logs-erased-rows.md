# A late request put an erased tenant's rows in the log

- **Found by** a tester of storage, with a frozen gateway.
- **Symptom.** After `tenant drop --wait`, log segments had keys of the tenant again. A writer that had not learned of the drop did the same with whole rows.
- **Cause.** A leader logs each attempt so that its refusal is final. It removed the writes of a resend, but kept its preconditions, and kept everything of a first copy.
- **Fix.** If the partition has dropped a collection or lacks it, and no proposed entry adds it, the leader logs a command without the data that gets the same refusal. That uses only existing commands,
  so it needs no finalization, and it is refused in any state, so a wrong prediction loses no write. Answering without a log entry was rejected: an earlier copy may have committed, and only the log orders the two.
  A session no longer creates an erased tenant for an idempotency key, as a late `GetOutcome` did. **Cost,** counted: one lookup on the leader for each written or guarded table.
- **Test.** `log_no_data_of_a_dropped_or_deleted_table`, `test_log_no_late_write_to_erased_table`, `test_leave_nothing_of_erased_tenants`.

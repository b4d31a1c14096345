# A refused commit created its tenant's key table

- **Found by** a tester of the session API.
- **Showed as** a restore that failed with `already_exists`, after a keyed commit to the dropped tenant had failed with `not_found`.
- **Cause:** the key was resolved, and its table created, before the commit's names were.
- **Fix:** the table is created only after the names of that message are found to exist.
- **Test:** `create_no_key_table_for_commit_to_dropped_table` in `crates/jovial/tests/session.rs`.

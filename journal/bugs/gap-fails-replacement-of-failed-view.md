# One gap of a new input fails the replacement of a failed view (open)

- **Found by:** a tester of names and views
- **Symptom:** `view replace` was `invalid`, although the definition can be computed.
- **Cause:** `restart_after_errors` takes `Compacted` during a recomputation as uncomputable, which is final for a successor.
- **Why it is open:** No fix has been tried.
- **Test:** `test_replace_failed_view_across_gap_of_new_input`

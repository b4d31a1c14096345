# A backup omitted the appends of a source with a future gap

- **Found by:** a tester of the operator's tools
- **Symptom:** The restored source lacked an acknowledged row and its upper, or refused reads at the present.
- **Cause:** Later updates were read only where no gap intervened.
- **Fix:** They are read across gaps, and the manifest (version 3) has the gaps, which the restore marks again.
- **Test:** `restore_the_updates_and_the_gaps_of_a_source_that_is_ahead` in `tests/backup.rs`.

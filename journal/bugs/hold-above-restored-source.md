# A restored source granted no exact hold above its upper

- **Found by:** a tester of recovery
- **Symptom:** The call waited and failed as `unavailable`.
- **Cause:** A source was taken for a view if it was created hidden and its first append had a gap.
- **Fix:** The writer of a view says so, and any other append makes the source protect its holds. That covers
  upgraded sources too.
- **Test:** `grant_an_exact_hold_above_the_upper_of_a_restored_source` in `tests/backup.rs`.

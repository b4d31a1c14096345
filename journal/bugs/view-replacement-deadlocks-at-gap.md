# A replacement deadlocked its view at a gap of the new input

- **Found by:** a tester of names and views
- **Symptom:** The view's upper stood still until the replacement was cancelled, without any fault.
- **Cause:** The successor had opened the exclusive write handle, and then restarted above the gap. In `has_precedence` it yielded to the predecessor, which waited for that handle.
- **Fix:** A successor does not yield to a predecessor that waits for the successor's own handle.
- **Test:** `test_advance_view_after_gap_of_new_input`

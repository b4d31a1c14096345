# A dropped source answered a waiting read for its successor's time

- **Found by:** a tester of the core
- **Symptom:** A read at a future time waited for a table. Meanwhile its other target, a source that was ahead of the present, was dropped and created
  again. The read returned the old source's rows, and the same request then returned the new one's.
- **Cause:** For a future time the library chooses a history version, so that all pages have one history. The leader took it for the caller's, and so
  served a time after the drop, which the successor did not know to refuse.
- **Fix:** The request says whether the library chose the version. Only a caller's own version, or a hold at that time, reaches past the drop.
- **Test:** `refuse_time_after_the_drop_of_held_source_without_its_version`

# A backup omitted the definition of a stopped view

- **Found by:** a tester of views
- **Symptom:** The restored output was a source without a writer, so reads of its readers hung and their other
  inputs were pinned.
- **Cause:** Views with a dropped input were filtered out.
- **Fix:** The manifest marks such inputs, and the restore defines the view with an id that no collection has.
- **Test:** `restore_a_stopped_view_as_stopped` in `tests/backup.rs`.

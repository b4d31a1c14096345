# An early writer erased the gap of a restored source

- **Found by:** a tester of recovery
- **Symptom:** A read at a lost time returned the backup's rows, with no error.
- **Cause:** The name resolves before the partition has applied the publication, which starts the gap at the upper
  of that moment.
- **Fix:** The leader keeps a second writer of a hidden source waiting, and a restore opens one on every source.
- **Test:** `keep_other_writers_out_of_a_source_until_it_is_published` in `tests/backup.rs`.

# Overlapping exports corrupted the file

- **Found by:** a tester of the operator's tools
- **Symptom:** A suspended export resumed after its repeat had succeeded, and appended to the finished file.
- **Cause:** `FILE.partial` had no lock.
- **Fix:** A run locks it, and checks that the name still refers to the locked file. Cost: a suspended run must be
  ended before a repeat.
- **Test:** `refuse_an_export_while_another_has_its_file` in `tests/backup.rs`.

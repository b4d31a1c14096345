# An import committed rows that it had not checked

- **Found by:** a tester of the operator's tools
- **Symptom:** A file grew during its import. The error advised a repeat, which added every row again.
- **Cause:** The second pass committed whatever it read, and compared only at the end.
- **Fix:** Each batch is compared with its hash from the first pass before it commits. The error gives the number of
  imported rows, and warns against a repeat. Cost: one more SHA-256 of the file in each pass.
- **Test:** `import_no_row_that_was_added_after_the_check` in `tests/backup.rs`.

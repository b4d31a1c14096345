# A stopped restore left rows in `TMPDIR` that every user could read

- **Found by:** a tester of the operator's tools
- **Symptom:** They stayed after SIGTERM and a complete repeat.
- **Cause:** Only a destructor deleted them, and the directory had the default mode.
- **Fix:** The command catches SIGINT and SIGTERM, and the directory has mode 0700. SIGKILL still leaves it.
- **Test:** `delete_the_extracted_rows_of_a_restore_that_is_stopped`.

# A restore kept an import progress that was below the saved one

- **Found by:** a tester of recovery
- **Symptom:** `recover quorum` returned `TENANT/_imports` to the middle of a finished import, and the table lost nothing. After a
  successful restore that skipped the table, a repeated import doubled 3,918 of 6,000 rows.
- **Cause:** The restore kept any present progress of a skipped table, assuming that it could only be later than the backup's.
- **Fix:** It replaces a row count that is below the saved one. A skipped table has received all of the backup's rows.
- **Cost:** One transaction for each such import.
- **Test:** `raise_the_outdated_import_progress_of_a_skipped_table`

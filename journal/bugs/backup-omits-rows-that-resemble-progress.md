# A backup omitted, and a restore deleted, a tenant's rows that resembled import progress

- **Found by:** a tester of restores and full disks
- **Symptom:** A tenant's own row `20270109/SHA256` = `1` in `TENANT/_imports` was missing from a backup, and a restore deleted it from the live table.
- **Cause:** Any key with a number and a hash counted as progress. The restore retracted the progress of every id that was not a live table's.
- **Fix:** A restore no longer retracts the progress of other tables. Only `ID/CHECKSUM/HASH/COUNT/LABEL` and `ID/HASH/LABEL` count as
  progress, with lowercase hexadecimal digits and numbers that have no sign or leading zero.
- **Cost:** [The progress of a dropped table remains](drops-leave-rows.md).
- **Limit:** A tenant's row with exactly such a key, a decimal value and a count of 1 is identical to an import's, so a backup treats it as one.
- **Tests:** `decode_only_the_progress_formats_that_a_release_wrote`, `keep_tenant_rows_that_resemble_import_progress`

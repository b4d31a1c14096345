# A continuous backup took two restores for one (open in part)

- **Found by:** a tester of recent fixes, as a regression of [backup-has-part-of-restore.md](backup-has-part-of-restore.md)
- **Symptom:** After an outage of the backup with two restores, the later of a source, the time between them could not be restored.
- **Cause:** Only a table's write separated two publications.
- **Fix:** A restored source's writer generation does too, since it counts from the stamp of the source's hidden creation.
- **Cost:** None.
- **Why it is open:** A restore of only empty tables or views leaves no such timestamp. An exact grouping needs the catalog's entries to name their publication, which is a new format.
- **Test:** `test_cover_time_between_restores_in_backup_outage`, whose case with an empty table is expected to fail

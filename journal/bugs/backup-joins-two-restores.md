# A continuous backup took two restores for one

- **Found by:** a tester of recent fixes, as a regression of [backup-has-part-of-restore.md](backup-has-part-of-restore.md)
- **Symptom:** After an outage of the backup with two restores, the later of a source, the time between them could not be restored.
- **Cause:** Only a table's write separated two publications.
- **Fix:** A restore records the ids of its collections before it publishes them, and the backup groups by those. A first fix also took a source's writer generation for a write, which left out empty tables and views. It remains for the restores of 0.6.0.
- **Cost:** One commit for each restore, and one read for a segment that has a new source or restored table.
- **Test:** `test_cover_time_between_restores_in_backup_outage`

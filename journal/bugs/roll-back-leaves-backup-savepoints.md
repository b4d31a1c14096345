# A roll back leaves the savepoints of a continuous backup

- **Found by** a tester of recoveries and upgrades.
- **Symptom.** After each roll back, the savepoints of release 0.7.0 kept every collection's history until `--max-hold` had passed.
- **Cause.** Their names have an id that release 0.6.0 does not know, so that [two backups share none](backups-share-savepoints.md). The next roll forward takes another id.
- **Open.** They expire by themselves, and `jovial savepoint drop` ends them earlier.
- **Expected failure.** `test_keep_one_savepoint_of_backup_after_roll_back`.

# A backup by 0.6.0 could not be restored after a restore by 0.7.0

- **Found by** a tester of restores, as a regression of [restore-into-later-tenant.md](restore-into-later-tenant.md).
- **Symptom.** Every attempt was `indeterminate`, because an unfinished restore had the name `system/restored_tenants`.
- **Cause.** Release 0.6.0 saves the system tables that it does not know. The restore reserved their names for the saved rows, and then needed one for its own.
- **Fix.** Both readers of backups leave those three tables out. **Cost:** none.
- **Test.** `test_restore_backup_that_previous_release_took_after_restore`.

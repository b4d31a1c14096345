# A restore of one table brought back an erased tenant's keys

- **Found by:** a tester of recent fixes, as a regression of [restore-omits-saved-keys.md](restore-omits-saved-keys.md)
- **Symptom:** After `restore --collection`, an erased tenant was listed again, with each saved key that had written that table.
- **Cause:** The restore skipped only the tenants that were listed as dropped. An erased one is not listed, and a new one may have its name.
- **Fix:** Another tenant gets keys only if it is [known to be the saved one](restore-into-later-tenant.md). A first fix required a collection from before the backup, so the keys of a tenant without one applied twice.
- **Test:** `test_restore_no_key_of_erased_tenant`

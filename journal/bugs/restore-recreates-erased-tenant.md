# A restore of one table brought back an erased tenant's keys

- **Found by:** a tester of recent fixes, as a regression of [restore-omits-saved-keys.md](restore-omits-saved-keys.md)
- **Symptom:** After `restore --collection`, an erased tenant was listed again, with each saved key that had written that table.
- **Cause:** The restore skipped only the tenants that were listed as dropped. An erased one is not listed, and a new one may have its name.
- **Fix:** Another tenant gets keys only if it has a collection that precedes the backup in its cluster, or one that was restored. A backup has no tenant ids to compare.
- **Cost:** A tenant that has neither gets no keys, so their repeats apply again, as after a drop of `_idempotency`. A new tenant of that name does get them once a collection is restored into it.
- **Test:** `test_restore_no_key_of_erased_tenant`

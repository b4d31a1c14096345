# A superseded restore published a half-loaded table

- **Found by:** a tester of the operator's tools
- **Symptom:** A paused restore resumed while its successor was loading the same hidden table, published it, and
  reported success.
- **Cause:** Changes of the catalog carried no lease or epoch.
- **Fix:** A restore sends them as `Restore` steps with its epoch, and the catalog refuses an epoch below the
  highest. Quotas are set in the publication.
- **Test:** `reserve_the_names_of_a_restore_and_fence_it_at_the_next` in `tests/restores.rs`.

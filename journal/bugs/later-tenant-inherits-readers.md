# A later tenant's drop is refused for a view of its predecessor

- **Found by** a tester of the fixes for erasures.
- **Symptom.** After `tenant drop --force`, a new tenant of that name could be dropped only with `--force`, while a view that had read only the erased one existed.
- **Cause.** `list_copies` finds the views that have read a tenant by its name, and not by its id.
- **Open.** The refusal is safe, and `--force` passes it.
- **Expected failure.** `test_drop_later_tenant_beside_view_of_erased_one`.

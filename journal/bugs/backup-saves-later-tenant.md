# The backup of a tenant saved the next tenant of that name

- **Found by:** a tester of tenants
- **Symptom:** A restore from the first tenant's location had the second one's rows.
- **Cause:** It selected by name.
- **Fix:** It stores the tenant's id, and ends with `not_found` once it has saved the drop.
- **Test:** `omit_a_later_tenant_of_the_name_after_the_savepoint_is_gone`.

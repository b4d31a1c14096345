# A tenant's `read --at` did not find a held table after its drop

- **Found by:** a tester of the manual
- **Symptom:** It was `not_found`, and so were `export --at` and `checksum --at` for everyone. Once the name was created again, all three were `compacted`.
- **Cause:** `read` searched the holds of all tenants, which a tenant may not list, and only if the name was free. The other two did not search.
- **Fix:** All three use [the session's lookup](session-cannot-read-held-dropped-table.md) in the catalog, and nothing lists every hold to find a name.
- **Cost:** One more request to the catalog with `--at`.
- **Test:** `let_tenant_read_its_held_table_after_a_drop`

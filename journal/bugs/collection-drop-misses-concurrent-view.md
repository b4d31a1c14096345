# A table's drop and the definition of its reader both succeeded

- **Found by** a review of the same race in the drop of a tenant.
- **Symptom.** `collection drop` without `--force` reported success, and the new view failed.
- **Cause.** The drop read the definitions only before its change, and a replacement checked its inputs only before its own.
- **Fix.** Both look again afterwards. A replacement withdraws itself, and a drop that finds a reader is `indeterminate` and names it. Refusing without an effect needs a mark that every creation reads, and so two commits and a lease for each drop.
  **Cost,** counted: a second read of the definitions for each drop that is not forced, and one lookup in the catalog for each replacement.
- **Test.** `fail_either_drop_of_table_or_concurrent_definition_of_its_reader`.

# A restore kept another tenant's idempotency key, whose commit had written a restored table

- **Found by:** a review of the marks that a partial restore sets
- **Symptom:** A repeat succeeded as a duplicate without its rows.
- **Cause:** A key's record did not say which tables its commit wrote, so a restore marked only the keys of the tables' own tenant.
- **Fix:** The record names its tables, and a restore marks the keys of every tenant. A session that finds a duplicate checks those tables for a
  re-creation, and for a forced recovery that the key's table did not share. A backup saves each table's `TableOrigin`, so that a restore can do the same.
- **The same kind:** A restored stream accepted any table that had been restored since its start, also from another backup. Its metadata now lists the tables
  that matched it. The progress of an import outlived a forced recovery of its table alone. Its key now has the end of that recovery.
- **Rejected:** Checking only the tables that the repeat names. `GetOutcome` names none, and a second restore hides the first.
- **Cost:** A record grows by the names. A duplicate costs two descriptions.
- **Tests:** `report_a_key_as_committed_only_while_its_tables_have_its_history`, `refuse_table_that_was_restored_from_another_backup_than_its_stream`
  and `refuse_keys_and_imports_whose_rows_a_recovery_may_have_lost_alone`.

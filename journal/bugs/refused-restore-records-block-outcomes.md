# A refused table of restores blocks every tenant's unknown keys

- **Found by** a tester of restores.
- **Symptom.** After a forced recovery in a cluster that had had a restore, `GetOutcome` of an unknown key was `unavailable`, although all tenants' tables were accepted. So was a restore.
- **Cause.** Since the fix for keys that a backup lacks, a session reads `system/restore_records` before it reports a key as not committed, and the recovery refuses that table like any other.
- **Open.** That fix was kept, since it replaced a wrong answer. The error names the table, and `recover accept --all` includes it.
- **Expected failure.** `test_get_outcome_of_accepted_tenant_after_restore_of_another`.

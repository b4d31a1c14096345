# A tenant could forge the records of its idempotency keys

**Found by** a tester of tenants and roles.

**Symptom.** One commit to `acme/_idempotency` under `tenant:acme` made the whole store's backup unrestorable, or failed every restore of another tenant. `GetOutcome` quoted the name of another tenant's table.

**Cause.** Only sessions reserved the table, although sessions, backups and restores act on its records with their own rights. A refusal quoted any table that a record led to.

**Fix.** The store lets a tenant's credential only read the table. A backup and a restore leave a record alone that an annotation could take beyond a row's limit. A session quotes only a name that its caller may use.
The cost is one comparison of a name for each collection of a tenant's request.

**Tests.** `reserve_table_of_idempotency_keys_for_sessions`, `leave_record_unchanged_that_would_exceed_a_row`, `test_name_no_table_of_other_tenant_in_outcome`.

# A restore took a later tenant for the erased one of its name

- **Found by** a tester of tenants, and twice more by testers of the fixes.
- **Symptom.** A restored view of another tenant read the new tenant's live table. A whole restore merged the old tables into the new tenant, and saved idempotency keys could go there too.
- **Cause.** A backup identified tenants by name.
- **Two fixes failed.** Both took a live tenant for the saved one unless they could show otherwise.
  The first guessed from whether its first collection was restored, which was wrong for a tenant of views only, and for one that was moved in with `--as`.
  The second asked the catalog for an erasure since the backup. That missed a tenant without collections, a wrong clock, and every erasure in a replaced cluster, before the finalization or beyond the latest 4,096.
- **Fix.** The default is the opposite. A backup has its tenants' ids, a restore records them for the tenants that it creates, and a live tenant without such evidence is another one. It uses no erasure record and needs no cluster version.
  The restore checks again after it has created its hidden collections, since a tester had paused it in between. Another found that a collection's copy in its own tenant was exempt, which it no longer is.
- **Cost.** A tenant that is the saved one but has no evidence is refused until the operator passes `--accept-tenant`: one that was set up by hand in a cluster that has others, or was restored by 0.6.0 or from another backup of 0.6.0.
  Counted: a restore makes up to five more listings and two commits, in place of one or two queries for each tenant. A base of a continuous backup grows by about 12 bytes for each collection.
- **Tests.** `test_restore_into_empty_later_tenant_only_if_accepted`, `test_tell_later_tenant_from_erased_one_in_restored_cluster`, `test_restore_nothing_into_later_tenant_with_erased_name`. The second check has none.

# A tenant's drop missed a view that no longer read it

- **Found by** a review of the check for other tenants' views, and the random test of tenants.
- **Symptom.** An erasure was confirmed while another tenant's view had the rows: in its history after a replacement, or because it was dropped but not yet deleted.
- **Cause.** The check used the definitions, which end before the data does.
- **Fix.** Before a definition ends, `system/copies` records every view that has another tenant upstream, and the drop waits for or refuses those that the catalog still has. A reader of such a view counts too, since a tester showed that one created during the replacement gets the old rows. A field in the definition
  would have ended with it, and release 0.6.0 would have removed it. **Cost,** counted: a replacement or a drop of a view reads the definitions once more, and that table, which it writes only if a view reads another tenant.
- **Test.** `refuse_drop_of_tenant_until_every_view_that_has_had_its_rows_is_deleted`, `test_leave_nothing_of_erased_tenants`.

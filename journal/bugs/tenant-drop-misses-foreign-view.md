# A tenant's drop missed another tenant's view of it

- **Found by** testers of tenants and of the catalog.
- **Symptom.** An erasure was confirmed while a view still had the rows. Its input had been dropped earlier, or it was created during the drop.
- **Cause.** The check ignored dropped inputs and hidden views, and neither call looked again after its own change.
- **Fix.** Any input of the tenant is a conflict. A creation checks its inputs, and the length of its chain, after it has committed its definition. The drop checks the definitions again, and reports a new reader as `indeterminate`.
  A mark that made the drop fail without an effect would have needed a kind of row that release 0.6.0 cannot decode. **Cost:** one catalog lookup for each creation, and another read of the definitions for a view of views.
- **Test.** `refuse_drop_of_tenant_whose_dropped_table_a_foreign_view_has_read`, `fail_either_drop_of_tenant_or_concurrent_creation_of_foreign_view`.

# A listing of views named other tenants' inputs

**Found by** a tester of tenants and roles.

**Symptom.** After an operator had given `acme` a view of `rival/prices`, `ListViews` showed `acme` each later name of that table.

**Cause.** The session hid a cause that could quote such a name, but not the list of inputs.

**Fix.** An input that a tenant's credential may not use has an empty name. It costs one check for each listed input.

**Test.** `test_hide_cause_of_failed_view_that_names_other_tenant`.

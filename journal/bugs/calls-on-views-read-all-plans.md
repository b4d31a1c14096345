# Calls on one tenant's views loaded every tenant's plans

- **Found by** testers of the tenants and of the services.
- **Symptom.** Eight `ListViews` calls for a tenant with one view took a session to 2.4 GiB, beside 120 MB of other tenants' plans. A controller of another
  cluster had 827 MiB. Failed views with large plans aborted a worker, and 2,850 small failed ones delayed the healthy views.
- **Cause.** Each call read and decoded all of `system/views`, and each failed view read its cluster's tables at each retry. Nothing limited a tenant's definitions.
- **Fix.** `outlines.rs` reads the key range of the tenants that a call concerns. A drop and a replacement must find readers in any tenant, so they scan
  the table a page at a time, discard the plans, and commit under a precondition on it. A controller keeps its cluster's rows, and decodes each once. A worker's views share one read
  of the reports and the members. An error quotes 64 bytes of a plan. A tenant's definitions have 16 MiB.
- **Rejected.** A limit on all definitions would not bound a restore. An index of readers needs a new stored format, which writers of release 0.6.0 would not maintain.
- **Cost,** counted: a creation reads its tenant's range three to five times, where it read the whole table two or three times. The time of a drop or a replacement still follows all definitions.
  A creation repairs only its own tenants' interrupted calls. A replica that decides whether to take over can wait 250 ms more.
- **Tests.** In `tests/known_issues/test_isolation.py`: `test_list_views_without_loading_plans_of_other_tenants`, `test_limit_view_definitions_of_each_tenant`
  and `test_keep_worker_alive_beside_failed_views_of_other_tenant`.
- **Expected failures.** `test_drop_table_without_reading_plans_of_other_tenant`, whose drop reads 2.9 MB beside 1 MB of another tenant's plans, and `test_count_view_definitions_toward_size_of_tenant`.

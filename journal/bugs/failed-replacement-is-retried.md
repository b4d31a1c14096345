# A failed replacement took effect when its worker restarted

- **Found by** a tester of the catalog and views.
- **Symptom.** `ListViews` said that the view keeps its definition. After a restart of the worker it had the other one.
- **Cause.** Only the replica's task remembered the failure. The listing also called it final while another replica was still hydrating.
- **Fix.** The last replica to fail records that in `system/replicas.CLUSTER`, under a key that outlives the worker. Replicas check it as they check a cancellation, and listings report only that row as a failure. **Cost:** one row until the view next changes.
- **Test.** `never_retry_failed_replacement_on_another_worker`.

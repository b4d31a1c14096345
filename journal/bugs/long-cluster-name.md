# A view of a cluster with a long name was never computed

- **Found by** a tester of the clients.
- **Symptom.** With a name of 244 to 255 bytes, `view create` succeeded and the worker exited.
- **Cause.** The name of the table of assignments, which includes the cluster's, exceeded the limit.
- **Fix.** Creations, controllers and workers refuse such a name.
- **Test.** `reject_cluster_name_that_exceeds_its_table_name`.

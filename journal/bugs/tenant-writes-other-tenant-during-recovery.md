# A tenant wrote other tenants' tables during a forced recovery of the catalog

- **Found by** a tester of client histories.
- **Symptom:** `recover quorum` rebuilt the catalog from a survivor that had missed some tables' creation. Until the reconciliation,
  a `tenant:a` client committed rows to those tables of other tenants, and read their metadata.
- **Cause:** the gateway allowed any id that its catalog lacked and that was below the highest one it had seen, and relied on the
  partition to have no such collection. That is false after a lost creation, and after a lost drop, also on a gateway that
  has not seen the recovery or has seen it end. A recovering catalog can also list an uncommitted creation under another collection's id.
- **Fix:** a recovering catalog authorizes no id: the request is `NotReady`. At other times the gateway masks a removed id, so that the
  partition, the catalog or the frontier publisher treats it as absent whatever its state. This covers every role but `operator` and `store`.
- **Rejected:** refusing a removed id at the gateway. A refusal is final for all sends of an attempt, so a commit or a drop that
  succeeded and was resent after the removal would be reported as failed.
- **Cost:** tenants' requests and services' writes wait from the catalog's recovery until every partition has reported, also on intact
  partitions. No format changes.
- **Tests:** `gateway::masking::tests`. `answer_tenant_like_operator_for_removed_collection` checks that the errors and the resends are unchanged.

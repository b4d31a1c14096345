# With TLS, calls on the newest collection time out after its drop and a restart

**Found by** a tester of recoveries.

**Symptoms.** The collection with the highest id is dropped, and a restarted node receives a snapshot of the catalog. Calls with the old handle
are `unavailable` instead of `not_found`, and a watch that includes it stalls, until any collection is created.

**Cause.** A gateway waits for an id above the highest that it has seen, and a snapshot had only the ids with entries.

**Fix.** The snapshot lists the highest id as removed if it has no entry. **Cost.** None.

**Tests.** `list_highest_id_in_snapshot_once_it_is_removed` and `take_highest_id_from_removal_in_snapshot`.

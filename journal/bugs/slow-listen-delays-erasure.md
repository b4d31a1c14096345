# A slowly consumed listen delayed its tenant's erasure

- **Found by:** a tester of tenants
- **Symptom:** A tenant stayed `dropping` for as long as a listen's caller took to read its backlog.
- **Cause:** A listen learns of a drop after the updates before it, and keeps its hold until then.
- **Fix:** Each time that a listen has waited 5 s for its caller, the session asks the catalog, and ends it as `not_found` if a tenant of its collections is dropped.
- **Cost:** Counted: one request every 5 s for a listen that is behind, and two clock readings for each message.
- **Test:** `test_end_slow_listen_of_dropped_tenant`

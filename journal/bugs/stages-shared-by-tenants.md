# One tenant took all stages of a session

- **Found by:** a tester of the session API
- **Symptom:** Four open streams over 4,096 tables made another tenant's large commit `invalid`.
- **Cause:** The limit was per lease, and a session has one for all tenants. It also refused further chunks of an
  open stage.
- **Fix:** It counts each tenant's stages, applies only to a new one, and refuses as `overloaded`.
- **Test:** `limit_the_stages_of_a_lease_for_each_tenant` in `tests/client/large_writes.rs`.

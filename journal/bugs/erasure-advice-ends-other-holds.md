# The advice of `tenant drop` ended other tenants' holds

- **Found by** a tester of tenants.
- **Symptom.** The operator revoked the lease that the command named, and another tenant's read under its hold was `compacted`.
- **Cause.** A session has all its callers' holds under one lease, and kept a dropped tenant's for as long as the caller renewed.
- **Fix.** A renewal releases the collections of a dropped tenant, a long read ends as `not_found`, and the command lists sessions apart, without that advice. A lease for each tenant would have multiplied the sessions' leases by up to 600.
  **Cost:** one query of the catalog for each renewal of a hold with a dropped collection, and for each 10 s of a read. A session's hold no longer keeps a dropped tenant readable.
- **Test.** `test_keep_other_holds_when_lease_that_delays_erasure_is_revoked`.

# One tenant's drop ended the holds of another's reads

- **Found by** a tester of tenants.
- **Symptom.** With no fault, long reads through a session were aborted, and 4 to 5% of `AdvanceSavepoint` calls failed as `invalid: lease N is closed`.
- **Cause.** Those calls hold under the lease that their client opened last. A drop that touches a view opened one, and closed it when it was done.
- **Fix.** A drop's lease is delegated, so no other call uses it. **Cost:** none.
- **Test.** `create_savepoints_beside_drops_that_close_their_leases`.

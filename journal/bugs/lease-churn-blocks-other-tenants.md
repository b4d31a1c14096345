# One tenant's short leases kept others from opening one

- **Found by** a tester of the tenants.
- **Symptom.** While a tenant opened and closed 2,500 leases and leaderships a second through six sessions, another's `OpenLease` was `overloaded`.
- **Cause.** A session returned the tenant's permit at the close. The authority keeps the lease for 20 s more, in the share of the sessions' credential.
- **Fix.** A tenant's lease also takes one of 1,600 permits of its session, until 20 s after its end. In 30 sessions that is below the credential's 50,000.
- **Rejected.** Shares by tenant in the authority need a new field in its requests and its state. So two tenants that each exhaust their permits
  in 16 sessions with one credential still fill its share. Sessions with different credentials have separate shares.
- **Cost.** A tenant opens at most 80 leases and leaderships a second in each session.
- **Test.** `test_count_closed_leases_toward_share_of_tenant`.
- **Open.** On real processes, four tenants filled the credential's share through 13 sessions in 8 s, and further openings waited for 17 s, until the first leases were released.
  That takes 35 to 50 s of CPU time and 2 GB, so the expected failure is a test of the authority: `leave_leases_for_other_tenants_of_sessions`.

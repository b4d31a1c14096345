# A busy session ended healthy leases

**Found by** a tester of the services, with 31 bulk loads and 1,500 waiting reads.
**Showed as** a leader that lost its lease and its held history.
**Cause:** renewals were charged to the request budget of all calls.
**Fix:** calls that renew or release a handle have a budget of their own, with room for one call for each lease and hold. At most 160 MiB more can be charged.
**Test:** `admit_renewals_while_other_calls_fill_budget` in the session's `transport/admission.rs`.

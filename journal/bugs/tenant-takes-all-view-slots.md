# One tenant took all of a session's slots for calls on views

- **Found by** a tester of the session API.
- **Showed as** a wait of 10 s for another tenant's `ListViews`, beside 4,000 open calls of one tenant.
- **Cause:** the slots for calls on views, and those for listings, were one queue with no share per tenant.
- **Fix:** a call first waits for its tenant's quarter of the slots.
- **Test:** `leave_slots_for_other_tenants` in `crates/services/jovial-session/src/slots.rs`.

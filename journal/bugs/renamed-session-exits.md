# A session exited when its certificate got another name

- **Found by:** CI. Under load, a session of `test_refuse_revoked_session` once exited with status 1 just after its certificate was issued again.
- **Cause:** The change of name closes the process's connections, so its waiting campaign is sent again under the new name, and the authority denies it.
  Only writes turned that `denied` into `fenced`. A campaign relied on the heartbeat thread to notice the change first, and `serve_under_leases` exits on `denied`.
  The failed run's log was not kept, so this cause is inferred.
- **Fix:** Campaigns and writes share `interpret_denial`. `Lease::state` checks the name itself, and `serve_under_leases` opens a new lease after any `denied` under a fenced one.
- **Test:** `fence_campaign_after_change_of_name_that_heartbeat_has_not_noticed`

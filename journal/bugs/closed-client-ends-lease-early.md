# A closed Python client reported its leases as ended at once

- **Found by** reading the client, after the other reports of a lease's end were corrected.
- **Shows as** `wait_until_ended` returning true while the session still renews the lease, so an unanswered write can take effect.
- **Cause:** the error of a closed client counted as the session's answer that the lease had ended.
- **Fix:** the lease counts as ended at its expiry, as with a silent session.
- **Cost:** `Lease.close` after `Client.close` waits for up to the lease's duration.
- **Test:** `test_report_lease_of_closed_client_as_ended_only_at_its_expiry`.

# The expiry of a session's former certificate ends calls

- **Found by:** a tester of this release's fixes
- **Symptom:** A session was renewed in time, and scans and streamed transactions still failed when its former certificate expired.
- **Cause:** The session closed those connections only at the expiry.
- **Fix:** After a renewal it shuts them down gracefully, so new calls take a new connection. It checks each time that half of the remaining validity has passed.
- **Cost:** With `ca.crl`, a Python client trusts only the certificate that it has checked. So a create or drop that it sends at that moment can
  raise `IndeterminateError`, as 3 of 723 did across 12 renewals. Its other calls are repeated.
- **Test:** `test_leave_connection_before_former_certificate_of_session_expires`

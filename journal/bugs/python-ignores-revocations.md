# The Python client ignored `ca.crl`

- **Found by** two testers of the access rules.
- **Showed as** commits through a session whose certificate was in the client's own revocation list.
- **Cause:** `grpcio` takes no revocation list, and does not reveal the server's certificate.
- **Fix:** with a list, a separate handshake fetches and checks the certificate, and the channel has it as its only trust anchor, so
  no other server can take the second connection. A change of `ca.crt` or `ca.crl` closes the channels that fail the check.
  Cost: a dependency on `cryptography`, one more handshake, and one failed attempt after a session's certificate is renewed.
- **Rejected:** OpenSSL's own check, which refuses an authority that has no list, and a local TLS tunnel, which copies every byte in Python.
- **Test:** `test_refuse_revoked_session` in `clients/python/tests/test_security.py`.

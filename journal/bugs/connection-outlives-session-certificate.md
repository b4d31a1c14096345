# A thin client's connection outlives the session's certificate

- **Found by:** a tester of the clients
- **Symptom:** A Python listen went on 14 s after the expiry of the certificate that its session had presented.
- **Cause:** gRPC checks it only in the handshake, and does not reveal it afterwards.
- **Fix:** The session ends each connection at that expiry, which serves every gRPC and HTTP library. A check in the Python client would have to pin
  each session's certificate, which makes connections through a load balancer fail until all are known.
  For the same reason, a client's first `ca.crl` ends its calls in progress: it cannot tell whether their certificate is on the list.
- **Test:** `test_leave_connection_before_former_certificate_of_session_expires`

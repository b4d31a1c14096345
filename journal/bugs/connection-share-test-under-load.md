# The test of a tenant's share of connections failed under load

- **Found by** a run of the tests on a loaded machine.
- **Symptom:** `test_leave_connections_for_other_tenants` failed once.
- **Cause:** the test depended on time in two ways, and an added delay shows each. A session closes an HTTP/1 connection that is idle
  for 30 s, so at 35 ms for each connection the test never reached the share of 1,024. It also closes a refused connection
  after 0.5 s, so a pause between the handshake and the call raised an error.
- **Fix:** the test keeps its connections in use, and replaces those that were closed. It still requires a refusal before 1,100 are
  open. The manual now has the idle timeout.

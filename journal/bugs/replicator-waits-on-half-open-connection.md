# The replicator waits for ever on a half-open connection

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** A leader whose tunnel dropped its bytes replicated nothing, and kept the standby from leading.
- **Cause.** No call to PostgreSQL had a timeout.
- **Fix.** Short queries and the stream have one. The control session supervises long queries. A leader closes its lease after an error.
- **Test.** `reconnect_when_session_stops_answering`.

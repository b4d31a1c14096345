# A dead HTTP/1 listener keeps its holds

- **Found by:** a tester of the clients
- **Symptom:** From reading: a listen whose source is stalled sends nothing, so the death of its caller's host goes unnoticed, and its tables stay held.
- **Cause:** Only HTTP/2 connections had pings.
- **Fix:** Every connection of a session has TCP keepalive, which ends it after about 40 s of silence from the caller's host.
- **Test:** `test_enable_keepalive_on_connection` checks the kernel's timer. Loopback cannot drop the probes.

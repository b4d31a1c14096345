# A duplicated message between nodes was not tolerated

- **Found by** a comparison of the guarantees with those of earlier releases, which listed that fault.
- **Symptom:** none was observed. TCP and TLS discard or refuse duplicates, so it takes a faulty proxy on a plaintext link.
- **Cause:** the answer to a forwarded request can say that it had no effect, which is false if another copy had one, and
  nothing in a frame showed that it was a copy.
- **Fix:** a frame's header checksum covers its index on the connection, so a copy closes the connection, as corruption does. No node
  sends such a message again. The simulator therefore still duplicates every message but those. No cost in bytes.
- **Rejected:** a window of request ids at the leader. It ends with the process, so a late copy would pass after a restart.
- **Test:** `refuse_frame_that_a_proxy_duplicates`.

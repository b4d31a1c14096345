# A slow but steady Python listener raised `CompactedError`

- **Found by** a tester of the clients.
- **Cause:** gRPC's buffers hid its progress, so the session ended the listen and released its hold. The client resumed only after it had drained them.
- **Fix:** while its caller is slow and takes batches, the client has a hold of its own.
- **Test:** `test_resume_listen_of_slow_caller`.

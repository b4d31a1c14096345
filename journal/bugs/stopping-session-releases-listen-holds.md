# A stopping session releases the holds of its listens

- **Found by:** a tester of the clients
- **Symptom:** After SIGTERM of a session, a Python listen that resumed 8 s later was `compacted` in 7 of 12 runs. After SIGKILL it never was.
- **Cause:** The shutdown dropped each listen, whose release then raced with the end of the lease.
- **Fix:** The session keeps the interrupted listens until its lease is closed, so their holds last until it expires.
- **Test:** `test_resume_listens_after_session_is_terminated`

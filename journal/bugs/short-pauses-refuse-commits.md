# Repeated short pauses of a session refuse every commit

- **Found by** a tester of late calls.
- **Symptom.** A session ran for 0.25 s between pauses of 1.3 s. From about 10 s on, every commit was `unavailable`, although none had waited for over 1.3 s. Release 0.6.0 accepts them.
- **Cause.** `StallDetector` keeps a stall until the session has run for 2 s, which took 14 s. Each request counts as if it had arrived at the start of the oldest.
- **Open.** This is a cost of [the fix for late drops](late-drop-erases-new-tenant.md). A bound from each request's own connection, such as the last time that its socket was empty, is untried.
- **Expected failure.** `test_accept_commit_after_several_short_pauses`.

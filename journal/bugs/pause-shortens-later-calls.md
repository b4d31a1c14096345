# A session's pause shortens the calls that follow it

- **Found by** a tester of late calls.
- **Symptom.** A `CommitStream` with a timeout of 10 s began 0.5 s after a pause of 7 s, and was `indeterminate` after 3 s. Release 0.6.0 commits it.
- **Cause.** For 2 s after a stall, the deadline of a change by name counts from the stall's start.
- **Open.** This is a cost of [the fix for late drops](late-drop-erases-new-tenant.md). A bound from each request's own connection, such as the last time that its socket was empty, is untried.
- **Expected failure.** `test_give_whole_timeout_to_call_after_pause`.

# Clients reported the end of a lease that could still write

- **Found by:** the review of [another fix](write-passes-reported-fence.md)
- **Symptom:** If only the responses to its renewals were lost, Python's `wait_until_ended` returned while the session still renewed the lease. Rust's `has_ended` was true
  at once after a change of the credential's name or role. An unanswered write could then commit.
- **Cause:** Both took their own decision to give up for the store's.
- **Fix:** Python closes such a lease, and waits until its own session or [another](other-session-reports-live-lease-as-fenced.md) confirms the end. Rust treats the change of credential as a close:
  calls are `Fenced` at once, and the lease has ended when its writes are settled.
- **Not chosen:** Only counting from the last renewal that was sent. That doubles the time to 30 s, and a dead session's holds go after 20 s.
- **Cost:** Counted: one or two more calls when a session fails. If no session answers, Python gives up after up to 30 s instead of 15 s.
- **Regression,** which a tester found: Python trusted the success of any other session, which proves nothing if either is of 0.6.0. It now requires the lease's id in the response.
- **Limit:** Without any response, no client can know when its last renewal arrived. Python then assumes that it was not delayed.
- **Tests:** `test_refuse_late_append_after_end_of_lease_whose_responses_are_lost`, `test_refuse_late_append_after_close_that_earlier_release_confirms`,
  `end_lease_of_former_name_only_once_its_writes_are_settled`

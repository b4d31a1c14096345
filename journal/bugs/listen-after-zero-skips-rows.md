# A listen after 0 skipped the rest of a snapshot

- **Found by** a tester of the Rust client. It was a documented limit.
- **Symptom.** A consumer that resumed with `After(upper - 1)` inside a snapshot got no error, and missed the rows at timestamp 0.
- **Cause.** The subtraction saturates, so the uppers 0 and 1 both gave `After(0)`.
- **Fix.** `resume_at` returns the new `ListenStart::From`, and `After(0)` is `invalid` if a target has rows at 0.
- **Test.** `refuse_listen_after_zero_that_would_skip_rows`.

# An attempt that is aborted after an unknown outcome stays charged (open)

- **Found by** the developer of the fix of [resend-refused-for-own-charge.md](resend-refused-for-own-charge.md), in a unit test.
- **Symptom.** If a send's outcome is unknown and its resend is aborted, the client begins a new attempt. One that is larger than the burst of its
  write rate then ends as `overloaded`, without effect.
- **Cause.** An unknown outcome makes the charge final on all nodes.
- **Why it is open.** A refund would have to reach each node that has the charge, exactly once. The node would also have to tell a refusal of
  the attempt from one of a single send, or a tenant could have a committed write refunded. It was not attempted.
- **Test.** `admit_retry_of_attempt_that_is_aborted_after_unknown_outcome` is expected to fail.

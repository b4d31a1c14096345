# An attempt that is aborted after an unknown outcome stays charged

- **Found by** the developer of the fix of [resend-refused-for-own-charge.md](resend-refused-for-own-charge.md), in a unit test.
- **Symptom.** If a send's outcome is unknown and its resend is aborted, the client begins a new attempt. One that is larger than the burst of its
  write rate then ends as `overloaded`, without effect.
- **Cause.** An unknown outcome makes the charge final on all nodes.
- **Fix.** A leader debits rows when it applies them, so nothing is refunded. See [flow control](../flow-control.md#write-rates).
- **Test.** `admit_retry_of_attempt_that_is_aborted_after_unknown_outcome`.

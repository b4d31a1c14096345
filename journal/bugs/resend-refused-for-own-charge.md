# A resend was refused for the write rate that its own attempt had consumed

- **Found by** a review of the fix of [aborted-attempt-consumes-write-rate.md](aborted-attempt-consumes-write-rate.md).
- **Symptom.** A write larger than the burst could end as `overloaded` without effect, although its tenant wrote nothing else.
- **Cause.** A send that is unanswered, or whose outcome is unknown, may commit, so it stays charged. Its resend counted as a new write.
- **Fix.** A charge of 100 ms of the rate or more names its attempt, with a hash of the request, also between nodes. Each node counts an attempt
  once and admits its resends. It refunds the charge only if none of the sends may have had an effect. A smaller write is still charged for
  each send, which delays it by less than 100 ms. [A later abort is not refunded](abort-after-unknown-outcome-stays-charged.md).
- **Cost.** One more hash of each such request, and up to 24 KiB on each node for each tenant with a write rate.
- **Tests.** [Debits of applied rows](../flow-control.md#write-rates) have replaced the refunds and their tests.
  `admit_retry_of_attempt_that_is_aborted_after_unknown_outcome` and `learn_outcome_of_unanswered_write_whose_resends_are_refused_for_load`.

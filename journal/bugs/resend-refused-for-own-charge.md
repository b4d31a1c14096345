# A resend can be refused for the write rate that its own attempt consumed (open)

- **Found by** a review of the fix of [aborted-attempt-consumes-write-rate.md](aborted-attempt-consumes-write-rate.md).
- **Symptom.** A write larger than the burst can end as `overloaded` without effect, although its tenant wrote nothing else. With that fix, no commit
  of `enforce_one_write_rate_on_all_leaders_of_a_tenant` succeeded in 1 of 48 runs, 16 at once on two cores, against 4 before. That run was not
  traced, so its cause is inferred. The test now takes a new tenant until a first commit succeeds.
- **Cause.** A send that is unanswered, or whose outcome is unknown, may commit, so it stays charged. Its resend counts as a new write.
- **Attempt.** The refund cannot cover it: a tenant would exceed its rate by every such send that commits. Charges would have to name their
  attempts between nodes, so that a new leader admits the resend without a charge, and every node refunds its abort once.
- **Test.** `admit_resend_of_attempt_with_unknown_outcome` is expected to fail.

# An unanswered advance made a lost append look applied

- **Found by:** the review of [late copies](../late-copies.md)
- **Symptom:** An advance and then an append were `Indeterminate`. The advance took effect, so the append's repeat was a conflict, which means that it has applied.
- **Cause:** A `WriteHandle` kept advances from passing an unsettled append, but let an append pass an unsettled advance.
- **Fix:** An append with updates first sends a copy of that advance, as Python does, and is `Unavailable` while the copy has no outcome. One whose
  expected upper the handle has passed is never `Indeterminate`.
- **Cost:** One more round trip for an append that overlaps an advance, and it now always loses that race.
- **gRPC and HTTP:** A session cannot hold an advance back for an append that has not reached it. But its write handle knows what has raised the upper, so it answers
  `compacted` instead of `conflict` if only advances have passed the append. It cannot tell a repeat from a first attempt, so a first attempt that loses a race with
  an advance gets that error too, also in Python 0.6.0. Those are the programs that could lose an append. The rule begins at the finalization, so that they can be upgraded after the sessions.
- **Not chosen:** Answering an applied repeat with success. The session cannot tell it from a second append of the same rows, and existing callers would still misread the `conflict`.
- **Tests:** `complete_unanswered_advance_before_append`, `test_report_late_advance_that_passes_lost_append`

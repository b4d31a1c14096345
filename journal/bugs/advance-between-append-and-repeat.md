# An unanswered advance made a lost append look applied

- **Found by:** the review of [late copies](../late-copies.md)
- **Symptom:** An advance and then an append were `Indeterminate`. The advance took effect, so the append's repeat was a conflict, which means that it has applied.
- **Cause:** A `WriteHandle` kept advances from passing an unsettled append, but let an append pass an unsettled advance.
- **Fix:** An append with updates first sends a copy of that advance, as Python does, and is `Unavailable` while the copy has no outcome. One whose
  expected upper the handle has passed is never `Indeterminate`.
- **Cost:** One more round trip for an append that overlaps an advance, and it now always loses that race.
- **Open for gRPC and HTTP:** A session cannot know of requests that have not reached it, so its caller must repeat the advance before the next append.
- **Test:** `complete_unanswered_advance_before_append`. `test_keep_late_advance_from_passing_lost_append` is expected to fail.

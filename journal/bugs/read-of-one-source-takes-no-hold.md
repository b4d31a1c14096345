# A read that waited for one view was `compacted` when the view caught up (open)

- **Found by** a developer, in 1 of 11 runs of a tester's script after the fix for a [new view's gap](new-view-loses-first-timestamps.md).
- **Symptom.** A read waited for 7 s for a view, and was then refused below the view's own since.
- **Cause.** A waiting read took a hold only if it had several targets. A source that lags by more than its retention can
  catch up, and be compacted, between two of the read's polls.
- **Attempt.** In `9226f86`, a read of one source also took the hold. That was reverted, since this hold
  [can stop compaction](waiting-reads-stop-compaction.md).
- **Test.** `hold_only_target_while_read_waits_for_it` is expected to fail. It checks the hold, and does not force the race.

# A read that waited for one view was `compacted` when the view caught up

- **Found by** a developer, in 1 of 11 runs of a tester's script after the fix for a [new view's gap](new-view-loses-first-timestamps.md).
- **Symptom.** A read waited for 7 s for a view, and was then refused below the view's own since.
- **Cause.** A waiting read took a hold only if it had several targets. A source that lags by more than its retention can
  catch up, and be compacted, between two of the read's polls.
- **Fix.** A read of one source also takes the hold once it has waited for 500 ms. A first attempt was reverted, since the hold of that time
  [stopped compaction](waiting-reads-stop-compaction.md).
- **Cost.** Such a read needs a lease, and logs an acquire and a release.
- **Test.** `hold_only_target_while_read_waits_for_it` checks the hold. It does not force the race.

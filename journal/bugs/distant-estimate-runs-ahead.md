# A distant client's estimate of the timeline ran ahead without bound

- **Found by** a tester who checked a record of requests against the promises.
- **Symptom.** After most clocks stepped back, a client with a round trip above 100 ms was 6 s ahead after 65 s. It wrote its source in the future, and a read under its hold was `compacted`.
- **Cause.** The timeline then runs at 90%, and `TimelineClock` let only a sample with a round trip below 100 ms lower the estimate.
- **Fix.** Each sample bounds the present from both sides, and the estimate is clamped to those bounds. The threshold is gone. It costs nothing, and the estimate leads by at most one round trip at a sample.
- **Test.** `follow_slow_timeline_through_long_round_trips`.
- **Open.** The same tester found that an outage of 20 s then leaves the estimate 19 s ahead, since it goes on while the timeline stands still, and never decreases.
  A source that is written at the estimate needs its history version for that long. No row is wrong. The expected failure is `follow_timeline_that_stood_still_in_an_outage`.

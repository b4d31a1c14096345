# A distant replica never counted as caught up

**Found by** a tester of the core. With one zone 320 ms of round trip away, a drain and `safe-to-stop --wait` never ended under
writes.

**Cause.** A follower had to acknowledge what was committed 100 to 200 ms ago, whatever its distance.

**Fix.** The follower's round trip, up to 1 s, is added.

**Cost.** None.

**Tests.** `promote_distant_learner_under_steady_writes`.

# An erasure had the time of its leader's clock

- **Found by** a tester of recent fixes.
- **Symptom.** With a slow clock on the catalog's leader, a late `DropTenant` with `issued_at` dropped the later tenant. With a fast one, that tenant's own drop was a `conflict`.
- **Cause.** The session compared the leader's system time with a time of the timeline.
- **Fix.** From cluster version 7, `FinishErasureAt` has the highest timestamp that a node has reported. That trails the removal by about one report of 500 ms, so for a drop that was issued within 30 s after it,
  the session also compares the creation of the tenant's oldest collection. Adding a margin to the time was rejected, since it would refuse the drop of a tenant that is created at once.
- **Cost,** counted: a listing and a description for such a drop. A later tenant without a collection can still lose its quota to a drop that was issued in the last half second of the erasure.
- **Test.** `date_an_erasure_by_the_timeline_whatever_the_leaders_clock`.

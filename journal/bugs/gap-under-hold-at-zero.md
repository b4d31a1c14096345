# A source's first append could skip an `Exact` hold at 0

- **Found by** a tester of the client library, after the manual had excused it.
- **Symptom:** the hold was granted, the first append left a gap, and a read at 0 was `compacted`.
- **Cause:** an `AtLeast` hold on an unwritten source is at 0 too and must not obstruct a gap, and holds had no mode.
- **Fix:** each hold set records its mode, and a gap under an exact one is refused with `conflict`, also at 0.
- **Test:** `refuse_first_gap_only_under_exact_hold_at_zero`.

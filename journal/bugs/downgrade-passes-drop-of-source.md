# A downgrade made a dropped source answer for its successor's time

- **Found by:** a tester of the core
- **Symptom:** A held source that was ahead of the present was dropped and created again, and the hold was then downgraded to the present. A session with
  the old name cached read the old rows at that time, and the new ones after the release.
- **Cause:** A held time is readable, and the successor refuses only the times that were held at the drop. An acquisition above the drop was refused, but
  not a downgrade, nor an `AtLeast` hold that a gap raised above it.
- **Fix:** Such a downgrade leaves the hold where it is, and such an acquisition is `NotFound`.
- **Cost:** If a change of leader undoes a downgrade from just before the drop, a read at that time needs the history version.
- **Tests:** `refuse_time_after_the_drop_of_held_source_without_its_version`, `refuse_hold_that_a_gap_raises_above_the_drop_of_its_source`

# A dropped closed source could be held after its drop

- **Found by:** a review
- **Symptom:** While anyone held a dropped closed source, a client with the old name in its cache was granted a hold at a time after the drop.
  A held time is readable, so it would have shown the old rows where other clients read the successor's.
- **Cause:** A hold on a dropped source was refused only at or above its upper.
- **Fix:** It is refused above the drop too, unless that very time is held already.
- **Test:** `refuse_hold_after_the_drop_of_closed_source`.

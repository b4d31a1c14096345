# A view waited for good on a source that got offsets

- **Found by:** a review
- **Symptom:** A view was created on an unwritten source, whose writer then used offsets. Reads of the view timed out.
- **Cause:** Inputs were checked for offsets only when the view was created.
- **Fix:** The worker checks them whenever the view starts or makes no progress, and refuses reads until the source reaches the timeline.
- **Test:** `refuse_view_while_its_unwritten_source_has_got_offsets`.

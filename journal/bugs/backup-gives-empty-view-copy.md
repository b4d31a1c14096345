# A view that was restored under another name was empty

- **Found by:** a tester of backups
- **Symptom:** The view was created while the backup was down. The restore exited with 0, and reads of the copy timed out.
- **Cause:** A view whose output is not saved is recomputed, but a copy has no definition.
- **Fix:** The savepoint holds new views, and a copy of a view without saved output is refused as `compacted`.
- **Test:** `copy_a_view_that_was_created_in_an_outage_or_refuse_to`.

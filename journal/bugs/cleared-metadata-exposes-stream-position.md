# Clearing a stream's metadata let other writers destroy its position

- **Found by:** a tester of [the protection of positions](stream-position-is-overwritten.md)
- **Symptom:** After `collection set-metadata` with an empty text, a truncation of the stream's table succeeded, and the stream began again at 0.
- **Cause:** Only the metadata's prefix marks such a table, and any writer could remove it.
- **Fix:** From cluster version 7 on, a partition refuses metadata without the prefix for a table that has it.
- **Cost:** One comparison for each change of metadata. A table that was a stream's can no longer be reused, only dropped.
- **Test:** `test_keep_position_of_stream_whose_metadata_is_cleared`

# A writer by name appended to a source that had lost the name

- **Found by:** a tester of the core
- **Symptom:** After a swap, `open_writer_if` and `join_writer` accepted a stale handle with the current generation. A shared, derived handle was not fenced.
- **Cause:** A generation stood for the name version, although the caller may have it from after the rename. The partition took every shared, derived writer for a view's, which uses ids.
- **Fix:** Both calls describe the source first. `ShareWriter` carries a name version, and a rename fences a generation that was shared with one. Cost: one more request in those calls.
- **Test:** `give_no_writer_by_name_access_to_a_swapped_source` in `client/renames.rs`.

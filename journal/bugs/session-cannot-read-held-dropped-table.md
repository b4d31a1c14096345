# A session could not read a held table after its drop

- **Found by:** a tester of the session API
- **Symptom:** A read at the held timestamp was `not_found`, or `compacted` once the name was created again, although a granted hold is promised to be readable.
- **Cause:** A session's read has names, and a drop frees the name.
- **Fix:** After such a refusal, the session asks the catalog for the dropped collections of those names, which it already indexes. It reads the one
  that had the name at the timestamp, or at the caller's history version, if that one is held there. Lifetimes of one name do not overlap, so
  [another caller's hold](hold-of-other-caller-changes-read.md) cannot change which collection answers.
- **Cost:** One more kind of catalog request. A `not_found` at a given timestamp takes one more request, and so does a `compacted`.
- **Still refused:** An offset without a history version, and a time after the drop of a source that was ahead. Either may stand for a successor.
  [The renewal](renewal-of-lost-hold.md) still reports the drop, since the hold can no longer move to another session.
- **Tests:** `read_dropped_table_at_its_held_timestamp`, `read_the_table_that_had_the_name_at_the_timestamp` and
  `read_held_offset_of_dropped_source_only_with_its_history_version`.

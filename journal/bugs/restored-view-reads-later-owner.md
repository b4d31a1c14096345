# A restored view read the table that took the name of its input later

- **Found by:** a tester of the operator's tools
- **Symptom:** The input was in another tenant, and was swapped after the timestamp.
- **Cause:** The names and drops of other tenants' collections were those of the segment's end, or of a moment after an ordinary backup's timestamp.
- **Fix:** A segment has them over time, and holds the inputs to learn when they were dropped. Where it cannot know, the restore is refused. An ordinary backup chooses a later timestamp.
- **Test:** `bind_a_view_to_its_foreign_input_of_the_timestamp`.

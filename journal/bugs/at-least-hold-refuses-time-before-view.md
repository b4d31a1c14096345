# An `at_least` hold refused a time before a view's creation

- **Found by:** a tester of recent fixes, as a regression of [old-offset-gets-version-of-successor.md](old-offset-gets-version-of-successor.md)
- **Symptom:** `AddHolds` with one commit's timestamp for a table and a newer view was `compacted`.
- **Cause:** Every time that needs a history version was refused like an offset.
- **Fix:** Such a past time is raised to the first that needs none, so it never gets the version of another history.
- **Cost:** To hold a restored source before its restore, pass its version or 0.
- **Test:** `test_raise_at_least_hold_to_creation_of_view`

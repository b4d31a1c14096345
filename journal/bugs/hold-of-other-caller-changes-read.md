# Another caller's hold changes the answer at an old offset

- **Found by:** a tester of views
- **Symptom:** A held source was re-created. After a second hold through the same session, the first caller read the new rows.
- **Cause:** All callers of a client share `has_held_history`.
- **Open.** It has no test. A hold should not stand in for the history version.

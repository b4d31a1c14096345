# A listen without a start ignored its history version

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** With the current version, it withheld a row that was an hour ahead. No release has this bug.
- **Cause:** `choose_listen_versions` used the version only for a start at a timestamp, and a listen without a version stops at the present.
- **Fix:** A snapshot uses the version if it is the current one. It ignores any other, as before, so a program that falls back to a snapshot keeps working.
- **Test:** `test_deliver_future_row_to_listen_with_version`

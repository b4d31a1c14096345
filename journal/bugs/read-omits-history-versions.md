# A read's history versions were missing or wrong

- **Found by:** testers of the catalog and the clients
- **Symptom:** `Read` over HTTP had none. Python's `Snapshot.history_version` was refused if one of several sources had been renamed.
- **Cause:** The HTTP encoder discarded the field, and Python combined the versions by its own rule.
- **Fix:** The encoder names every field, and the session sends the combined version.
- **Test:** `test_accept_history_version_of_snapshot_after_rename` in `test_renames.py`.

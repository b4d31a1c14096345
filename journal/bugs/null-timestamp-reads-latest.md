# JSON takes a null timestamp for the latest time

- **Found by:** a tester of the clients
- **Symptom:** `"timestamp": null`, which `jq .timestamp` gives after an error, read or held the latest time. `"from_timestamp": null` sent a new snapshot.
- **Cause:** These fields were missing from the list of those that refuse `null`.
- **Fix:** They and `retention_ms` are on it.
- **Test:** `test_reject_invalid_request`

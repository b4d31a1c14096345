# A session refused the offsets of Python 0.6.0 (open in part)

- **Found by:** a tester of recent fixes, as a regression of [old-offset-gets-version-of-successor.md](old-offset-gets-version-of-successor.md)
- **Symptom:** For a source that had replaced another, `downgrade_holds` and `advance_savepoint` were `compacted`, even with a current `Position`.
- **Cause:** The session required a field that this client cannot send. Sessions are upgraded before their callers.
- **Fix:** The session requires the version only of a request with `requires_history_versions`, which Python now sets. It always checks a version that is given.
- **Cost:** An advance to a timestamp that has neither takes one more request to the catalog.
- **Why it is open:** A gRPC or HTTP call with neither cannot be told from that client's. With a dropped source's offset, it still releases the successor's history early, and reads of that are then `compacted`.
- **Tests:** `test_accept_offsets_of_client_that_sends_no_version`, and the expected failure `test_refuse_plain_offset_of_dropped_source_over_http`

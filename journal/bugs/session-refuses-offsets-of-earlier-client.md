# A session refused the offsets of Python 0.6.0

- **Found by:** a tester of recent fixes, as a regression of [old-offset-gets-version-of-successor.md](old-offset-gets-version-of-successor.md)
- **Symptom:** For a source that had replaced another, `downgrade_holds` and `advance_savepoint` were `compacted`, even with a current `Position`.
- **Cause:** The session required a field that this client cannot send. Sessions are upgraded before their callers.
- **First fix:** The session required the version only of a request with a new flag, which Python set. A call without it then still released a successor's history
  up to a dropped source's offset, and no session can tell such a call from that client's.
- **Decision:** The flag is removed, and the version is required from cluster version 7 on. The early release is silent and cannot be undone, while the refusal names its cause.
- **Cost:** For a source that has replaced another, Python 0.6.0 cannot downgrade a hold or advance a savepoint to an offset. Its programs need the new client before the finalization.
- **Failed attempt:** Requiring it at once. A session of 0.6.0 refuses the field over HTTP, so during an upgrade no request suited both releases, as a tester showed.
- **Tests:** `test_refuse_plain_offset_of_dropped_source_over_http`, `test_accept_calls_of_earlier_clients_before_finalization`

# A session refused a call before its body had arrived

- **Found by:** not recorded
- **Symptom:** Some HTTP/2 clients fail on a response that precedes the end of their request.
- **Cause:** A refused connection, such as [a worker's](service-roles-use-session.md), answered each call without reading it.
- **Fix:** It first discards the body, for at most 250 ms.
- **Test:** `refuse_call_only_after_its_body_has_ended`.

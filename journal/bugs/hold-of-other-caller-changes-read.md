# Another caller's hold changed the answer at an old offset

- **Found by:** a tester of views
- **Symptom:** A query read a closed source at its held timestamp. The source was dropped and loaded again, and a second query
  held the same timestamp through the same session. The first query's repeated read then returned the new rows.
- **Cause:** A read needed no history version at or above a timestamp that `hold_timestamp` had picked. That was recorded in the
  `Collection`, which all callers of a session and all tasks of a client share.
- **Fix:** The exemption is deleted. A caller passes the version that it described before its hold, as it had to through any other session.
- **Test:** `refuse_offset_or_future_time_of_replaced_source_without_its_version`, which expected the exemption and now expects a refusal.

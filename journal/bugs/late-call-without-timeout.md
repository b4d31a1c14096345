# A late call without a deadline or an issue time acted on the later owner of a name

- **Found by:** testers of [an earlier fix](late-drop-erases-new-tenant.md)
- **Symptom:** A truncation without `grpc-timeout` emptied a later table after a pause of its session. A rename that a proxy had delayed renamed a later table.
- **Cause:** The session checked for a pause only at a call's headers. Only drops had `issued_at`.
- **Fix:** The check is repeated at the end of the body.
  After a shorter pause, a caller that has given up has left a close or a reset behind its request, which cancels the call: none of 80 such calls took effect, over HTTP and gRPC. A caller that is still connected
  still waits for the call. Renames and swaps compare `issued_at` with the time of the name, as drops do. Creations and `DropSavepoint` have no such
  time, and are refused if `issued_at` is older than their timeout. Python sets all of them.
  A drop within 1 s of its `issued_at` was not checked, as a reader of the manual found. It now is, unless [a forced recovery has made a collection refused](session-cannot-change-refused-table.md).
- **Not chosen:** A deadline for each call that follows a pause. It would end long creations and replacements that have no timeout today.
- **Cost:** Counted: one more lock for each change by name. With `issued_at`, a request for the timestamp or a description. In Python, one more call for a rename or a swap.
- **No fix is possible** for a request without `issued_at` or an idempotency key that a proxy delays. Its bytes and its arrival are those of a new request, which must take effect.
  Requiring the fields would refuse every `curl` command and every caller of 0.6.0.
- **Tests:** `test_truncate_no_later_table_after_pause_between_headers_and_body`, `test_keep_name_of_later_table_despite_late_rename`, `test_keep_repeated_swap_despite_late_swap`,
  `test_drop_no_later_table_whose_partition_is_silent`,
  `test_refuse_creations_and_drop_of_savepoint_after_their_deadline`. `test_keep_later_table_despite_delayed_request_without_issue_time` is expected to fail.

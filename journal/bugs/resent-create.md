# A resent create returned other collections

- **Found by** testers of the client library and of recorded histories.
- **Symptom:** the response to `create_collections([a, b])` was lost, and another process dropped `a`. The call returned
  `[b]`, or the successor of `a`, so writes went to the wrong table.
- **Cause:** the catalog answered a resend from its present names, and the client removed the missing entries.
- **Fix:** the catalog answers with the ids that the first send created, and with `indeterminate` if one is gone. The client
  checks the count.
- **Test:** `answer_a_retried_creation_with_no_other_collection`.

# A Python hold moved to a new source of the same name

- **Found by** a tester of recent fixes, as a lead.
- **Symptom:** after a drop and a create, a hold at an offset or a future time released the dropped source and held the new one.
  A hold stops a source's compaction, and keeps its writer from skipping that time.
- **Cause:** a failed renewal acquired the hold again by name, and only times before the creation are refused in a successor.
- **Fix:** `AcquireHold` returns `collection_ids`, and refuses a request whose ids differ. The client passes them to move a hold.
- **Cost:** two new fields. It needs both the new client and the new session.
- **Test:** `test_exclude_recreated_source_from_moved_hold`.

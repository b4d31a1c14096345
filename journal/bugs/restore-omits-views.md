# A restore lost views

- **Found by:** a tester of the operator's tools
- **Symptom:** A view over a tenant that was not restored yet was counted and omitted. A restore that was killed
  after its publication could not be repeated once the tenant had committed.
- **Cause:** A missing input was only logged, and a repeat recognized its own collections by their contents.
- **Fix:** The restore fails and names the input, after restoring the rest, because two tenants may read each other.
  `system/restores` lists its collections until every view is defined. Cost: that table, and two commits.
- **Test:** `define_a_view_in_a_repeat_after_its_tenant_has_committed` in `tests/backup.rs`.

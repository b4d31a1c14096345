# An old precondition missed a write that retracts and inserts the same row

- **Found by** a tester of recorded histories.
- **Symptom:** two transactions had the same precondition and rewrote its row. If they were 2.5 s apart, both committed.
- **Cause:** beyond the leader's record the client checks the stored updates, and storage omitted rows whose diffs cancel.
- **Fix:** storage keeps such a row, with a diff of 0, until the since passes it. Only that check and a move read it.
  Remembering each table's last such write would have been smaller, but makes slow plans on other keys conflict.
- **Cost:** the space of those rows, for the retention. For rewrites that an earlier release flushed, see [precondition-misses-legacy-rewrite.md](precondition-misses-legacy-rewrite.md).
- **Tests:** `conflict_with_rewrite_that_the_leader_has_no_record_of`, and the storage engine's random commands.

# A large commit over the storage quota outlasts its timeout

- **Found by** a tester of the fixes for erasures.
- **Symptom.** A `jovial commit --timeout 6s` of 10 MB failed after 24 s. A small one is refused at once.
- **Cause.** Four chunks are in flight, and all wait for the first to be stored. When it failed, each of the others took its place in turn, with a timeout of its own.
- **Fix.** The chunks that have waited for a first chunk share its failure. It costs a clock reading for each chunk.
- **Test.** `test_refuse_large_commit_over_quota_within_timeout`.

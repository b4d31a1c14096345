# A large commit over the storage quota outlasts its timeout

- **Found by** a tester of the fixes for erasures.
- **Symptom.** A `jovial commit --timeout 6s` of 10 MB failed after 24 s. A small one is refused at once.
- **Cause.** Probably each staged chunk repeats the refusal for a timeout of its own. This was not traced.
- **Open.** The first chunk that times out should end the call.
- **Expected failure.** `test_refuse_large_commit_over_quota_within_timeout`.

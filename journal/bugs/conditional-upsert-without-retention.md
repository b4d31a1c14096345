# A conditional upsert failed on a table with a retention of 0

- **Found by** a tester.
- **Symptom.** Now and then `unavailable`, because a timestamp "is compacted".
- **Cause.** The commit read its expected values, and then its old rows at the same timestamp, without a hold.
- **Fix.** Any read of old rows that is `compacted` is repeated under a hold, which lasts until the transaction ends.
- **Cost.** A hold and a read more, only after that refusal.
- **Test.** `test_commit_conditional_upserts_without_retention`.

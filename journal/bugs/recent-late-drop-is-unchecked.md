# A late drop within 1 s of its issue time hit a later table

- **Found by** a review of the manual, in the comment on `DropCollectionsRequest.issued_at`.
- **Symptom.** A table was dropped, created again and written. A copy of the drop, 17 ms after its `issued_at`, dropped the new table.
- **Cause.** The session compared `issued_at` with the time of the name only for a call that was over 1 s old. The comparison needs the partitions, and a drop must also work on one that refuses a collection.
- **Fix.** A recent call is checked too. **Cost,** counted: a description for each drop with `issued_at`.
- **Open,** without a test: a recent call still passes if that description fails or takes over 1 s.
- **Test.** `test_refuse_recent_late_drop_of_later_table`.

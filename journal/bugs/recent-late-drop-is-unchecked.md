# A late drop within 1 s of its issue time hits a later table

- **Found by** a review of the manual, in the comment on `DropCollectionsRequest.issued_at`.
- **Symptom.** A table was dropped, created again and written. A copy of the drop, 17 ms after its `issued_at`, dropped the new table.
- **Cause.** The session compares `issued_at` with the time of the name only for a call that is over 1 s old. The comparison needs the partitions, and a drop must also work on one that refuses a collection.
- **Open.** The session could check a recent call too, and skip the check only for a collection that it cannot describe. That costs each drop a description.
- **Test,** an expected failure: `test_refuse_recent_late_drop_of_later_table`.

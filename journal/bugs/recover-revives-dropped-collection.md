# A forced catalog revived dropped collections, and could reissue their ids

**Found by** a review of the journal, and shown by a tester of recovery.

**Symptoms.** A table was moved and then dropped. After `recover quorum` it was readable again, from the origin's frozen copy. By the
code, the same held for a partition that had lost a drop which the catalog knew. And a recovery from a replica that lacked an earlier
recovery could issue the id of a deleted collection again.

**Cause.** A deletion left no trace, so any older copy was the most recent one.

**Fix.** A partition remembers the highest id that it has deleted, and the last 16,384 deleted collections that had moved. The catalog
remembers up to which id it has lost no creation. Reconciliation adopts none of those, and issues ids above them. Ids that no surviving disk has seen got [a later fix](recover-repeats-unseen-id.md).

**Cost.** Up to 80 KiB in a partition's checkpoint.

**Tests.** `revive_no_deleted_collection_and_reissue_no_deleted_id` and `remember_the_deletion_of_a_moved_collection_and_of_the_highest_id`.

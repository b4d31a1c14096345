# A table that moved between two publications ended the receiving replicator

- **Found by** a tester of the PostgreSQL replicator.
- **Shows as** an exit with "slot jovial replicates into ...", after one transaction has moved a table between two publications of a tenant.
- **Cause:** the receiver refused a claim that its owner was about to release.
- **Fix:** a claim records its publication and its table. The receiver starts again, with a message, while that table is no longer in that publication.
- **Cost:** each attempt creates a slot. The receiver's other tables wait for the release.
- **Test:** `wait_for_table_that_has_left_the_publication_of_another_slot`.

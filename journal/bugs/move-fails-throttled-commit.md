# A move fails a slow commit that has finished one table

- **Found by** a tester of staged writes.
- **Symptom.** A commit of 12 MB to two tables took 20 s at its tenant's write rate. The first table moved meanwhile, and the commit failed as `unavailable`, without an effect.
- **Cause.** A move does not wait for a stage that has been idle for 10 s, so that an abandoned one cannot block it. That time is counted for each collection, not for the commit.
- **Open.** The client would have to renew its idle stages, with a new mutation.
- **Expected failure.** `test_commit_throttled_transaction_beside_move_of_its_first_table`.

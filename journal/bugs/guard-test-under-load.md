# The test of guarding transactions failed on an overloaded machine

- **Found by:** CI, at a load average above 200 on 32 cores
- **Symptom:** One of the 64 loops that make the load of `commit_writers_beside_transactions_that_only_guard` got `overloaded`.
- **Cause:** The nodes stalled for seconds, and the client refused commits as documented. The loops took any error for their final one.
- **Fix:** They repeat a refused commit after 10 ms. Each must still end with `conflict`, and the writer must still commit in one call.

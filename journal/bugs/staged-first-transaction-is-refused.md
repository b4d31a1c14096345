# The staged first transaction of a stream fails under a write rate

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** A first line of 12 MB at 1 MiB a second was staged, and then refused as `overloaded` in every attempt. So was a snapshot of the replicator.
- **Cause.** A stream accepts a long retry-after only after its first commit, and the debt was that of its own chunks.
- **Fix.** A stage counts as the beginning of the stream.
- **Test.** `finish_staged_first_transaction_of_stream_at_write_rate`.

# Idempotency keys expired more slowly than they were written

- **Showed as** 40,000 of 60,000 keys remaining 30 s after the last commit, with a retention of 20 s.
- **Cause:** each batch of 1,000 keys read the table's updates above the cutoff, to find slow commits. Its preconditions were at
  the start of the scan, so their check read a growing history too.
- **Fix:** a record with its commit timestamp needs no history. One pass serves all others. Each batch reads its keys again before it retracts them.
- **Result:** none of the 60,000 remains. This was run together with the storage fix that reads a history once for all targets, and not alone.
- **Test:** `expire_many_keys_while_their_table_is_written`.

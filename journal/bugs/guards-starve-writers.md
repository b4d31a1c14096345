# Transactions that only guard a key or a metadata version starved its writer

- **Found by** testers of the commit path and of the session API.
- **Symptom:** beside a steady load on two partitions, `set-metadata` timed out, and a conditional write, such as any with an
  idempotency key, conflicted for good although nobody wrote its key.
- **Cause:** the guards of undecided transactions overlapped without a gap. A conditional write that met one got `conflict`.
- **Fix:** a conditional write on one partition waits for the guard. One on several could deadlock, so it is aborted and retried.
  In both cases the leader remembers the writer, and votes no on later guards of what it writes.
  A precondition that meets an undecided write is retried too, since that may be the caller's own aborted attempt.
- **Cost:** those guards are retried until the write is through, or for 250 ms if an aborted writer does not return.
- **Tests:** `abort_new_guards_while_an_undecided_guard_blocks_a_writer`, and `refuse_guards_of_*` in `blocked_writers.rs`.
  Without the no votes, `commit_writers_beside_transactions_that_only_guard` takes up to 41 s instead of 2 s, but passes.

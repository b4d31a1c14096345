# A custom workload's error could keep a row after an erasure

- **Found by** a review of the fix for the built-in operators.
- **Symptom.** The message of a `Dataflow`'s error or panic was stored in `system/replicas.CLUSTER` and logged. An `assert_eq!` on a row quotes it.
- **Cause.** Nothing erases those, and a worker cannot tell which part of a message is from a row.
- **Fix.** A cause has such a message only if the workload declares `has_row_free_messages`. The view's metadata would be erased with it, but belongs to its user, and `monitor` may read it.
  **Cost:** a custom workload has less detailed causes until it declares that.
- **Test.** `omit_messages_that_may_quote_a_row`.

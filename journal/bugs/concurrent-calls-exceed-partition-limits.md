# Concurrent calls exceeded the limits on holds and metadata

- **Found by** a tester of the limits.
- **Symptom.** A tenant got 2,510,848 holds where 2,097,152 are allowed. Quick changes of metadata below its limit were `invalid`.
- **Cause.** At a limit, the leader replaced its count with a measurement of the applied state, which lacked what it had admitted since. Between two
  measurements, a second apart, it counted replaced metadata, and refused by that count.
- **Fix.** It keeps each admitted attempt until that has an outcome or its lease token has expired, and adds those to a measurement. Only the applied state
  makes a request `invalid`. A refusal by the estimate is `overloaded`. Admitted attempts pay for earlier measurements.
- **Cost,** counted: one hash-table entry for up to a second, for each acquisition of holds and each change of metadata. None for commits.
- **Tests.** `test_limit_concurrent_metadata` and `test_count_no_replaced_metadata`.

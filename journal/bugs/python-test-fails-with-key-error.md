# A Python test failed once with a `KeyError`

- **Found by** a run of the tests on a loaded machine, in `test_answer_call_beside_most_listens`. The traceback was lost.
- **Cause, as far as it is known:** the test starts its own cluster. When `jovial up --json` failed, the fixture took its error record for the
  summary and raised `KeyError: 'store'`. It could fail because the fixture closed the ports that it had found free, so another run could take
  them before the processes listened. An occupied port gives exactly that error. A start that timed out would have given it too.
  The client indexes no dictionary on this test's path without a check under its lock, and 18 runs, six at a time on two cores with thread
  switches every 10 µs and frequent garbage collection, all passed.
- **Fix:** ports stay locked until the cluster ends, as in the Rust tests, and a failed start is reported with its message. No cost.
- **Tests:** `test_skip_reserved_port_that_has_no_listener_yet` and `test_report_cause_of_failed_start`.

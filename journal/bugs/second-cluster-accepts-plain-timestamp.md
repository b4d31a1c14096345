# A second cluster accepts another's plain timestamp (open)

- **Found by:** a tester of positions
- **Symptom:** Two clusters ran at the same time with a table of one name. A read of the second at a commit timestamp of the first succeeded, without that commit's rows.
- **Cause:** A timestamp is a time in microseconds, and names no cluster. The answer is exact for the cluster that was asked.
- **Why no fix is possible for a plain timestamp:** The second cluster's timeline has passed the same number, and its own callers may read there, as with `--at` and a time of day. The two requests have
  the same bytes, so a rule that refuses one refuses the other.
- **Options that were considered, and not built:**
  - Requiring the history version for every timestamp of a table would refuse all reads at a time of day, and every program of 0.6.0 that stores a timestamp.
  - A cluster's tag in the low bits would leave most numbers invalid, although callers compute timestamps (`upper - 1`, a time less a lag), and ordered streams use consecutive ones.
- **What protects a caller:** A position with its history version is refused by any other cluster. Listens and sinks carry it, and a client stays bound to the cluster that it first reached.
- **Test:** `test_refuse_timestamp_of_another_cluster` is expected to fail.

# A source refuses a time before its partition's first entry

- **Found by** three tests of writers under load.
- **Symptom.** In a new cluster, they appended at `estimate_timestamp`, and a read there needed the history version. The same holds for any time before a scale-out, in a source that is created on one of its partitions.
- **Cause.** A partition takes its own first entry, `unrecorded_until`, for the creation of the cluster. A client's estimate lags by the delay of its lease's response.
- **Open.** The catalog would have to give new partitions the cluster's start.
- **Expected failure.** `test_read_source_at_time_before_its_partition`, which uses a scale-out, since the first second is a race.

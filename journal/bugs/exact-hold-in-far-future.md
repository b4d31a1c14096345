# An `Exact` hold far in the future was granted

- **Found by** a tester of the client library.
- **Symptom:** a hold at a time in nanoseconds was granted, and a read there was `invalid`.
- **Cause:** only `hold_timestamp` checked that the timestamp is reachable.
- **Fix:** every `Exact` acquire checks each timestamp as a read does.
- **Test:** `refuse_exact_hold_in_far_future`.

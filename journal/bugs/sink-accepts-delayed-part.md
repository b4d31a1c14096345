# A delayed part of a snapshot passed both fences of a sink

- **Found by:** a tester of clients and connectors
- **Symptom:** A first part that had timed out arrived during the next snapshot, and cleared the rows before it.
- **Cause:** The leader kept its fencing token when it began again, and every part has the default previous point.
- **Fix:** Each listen of a sink has its own, higher token. Cost: none.
- **Test:** `equal_the_table_at_each_resume_point_with_delayed_and_failed_writes` in `client/sinks/random.rs`.

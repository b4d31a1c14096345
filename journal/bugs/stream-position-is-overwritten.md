# A truncation of a stream's table made it commit everything twice

- **Found by:** a tester of clients; the manual admitted it
- **Symptom:** The stream opened at position 0.
- **Cause:** Any transaction could write that table.
- **Fix:** A partition refuses a write to it without the stream's epoch, from cluster version 7 on. Cost: one more lookup for each
  written table.
- **Test:** `refuse_a_write_to_the_table_of_a_stream_without_its_epoch`, and `keep_position_from_other_writes_and_other_inputs` in
  `ordered_commit.rs`.

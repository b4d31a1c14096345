# `jovial commit --stream` skipped another input with an equal last line

- **Found by:** a tester of clients
- **Symptom:** The second of two daily files committed nothing, and the command exited with 0.
- **Cause:** The token was a digest of the latest line alone.
- **Fix:** The token chains the digests of all lines of the input, and has the input's start. Cost: one more hash for each line.
  Release 0.6.0 takes such a token for another writer's, and compares nothing.
- **Test:** `keep_position_from_other_writes_and_other_inputs` in `ordered_commit.rs`.
  The expected failure for 0.6.0 is `test_refuse_other_input_of_stream_after_roll_back`.

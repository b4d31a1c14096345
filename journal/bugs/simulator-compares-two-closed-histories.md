# The simulator compared the last timestamps of two history versions

- **Found by** the simulator, in seed 9001482 with `--profile recovery --fault step-clock` at `6c948bf`. The store was right.
- **Symptom.** "An answer changed", at the last timestamp of a source that was closed before a forced recovery and again after it.
- **Cause.** The second read gave the new history version, and so asked for the new history. The check told versions apart only at offsets.
- **Fix.** It also does at the last timestamp, which the timeline never reaches. Reads with the same version, or with none, must still agree. **Cost:** none.
- **Test.** `read_a_source_that_was_closed_again_with_its_new_history_version`.

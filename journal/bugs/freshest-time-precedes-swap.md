# A freshest read or hold picked a time before the swap

- **Found by:** a tester of the catalog
- **Symptom:** One name and timestamp had two answers. A hold was granted at a time that no read by name could use.
- **Cause:** The choice ignored when the handle got its name, and the history version that a freshest read attaches disabled the later check.
- **Fix:** The choice starts at that time. Cost: after a swap, such a call waits for a source that lags behind the swap.
- **Test:** `pick_no_freshest_time_before_a_swap` in `client/renames.rs`.

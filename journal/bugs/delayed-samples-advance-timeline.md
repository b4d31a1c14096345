# Delayed clock samples advance the timeline

- **Found by:** a tester of the core
- **Symptom:** On 7 loaded nodes with one correct clock, timestamps gained 5 to 8% on it for as long as the load lasted.
- **Cause:** The fix for a stepped monotonic clock added each small rise of the median to a node's clock, and subtracted each fall.
  A stamp from another node erased the fall, so the varying delay of the samples only ever added.
- **Fix:** A rise only undoes the falls since the clock was last set.
- **Test:** `gain_no_lead_from_varying_delays_of_samples`, `gain_no_lead_from_backlog_of_samples`

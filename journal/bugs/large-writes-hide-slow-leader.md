# Large writes kept a slow leader in place

- **Found by:** a run of 5 and 10 nodes under load, with one node's delay rising gradually
- **Symptom:** Beside writes of 100 kB, a node with a round trip of 800 ms kept its leaderships. Reads of its tables stalled for up to 28 s.
- **Cause:** Every large frame that needed two reads made its link busy for 500 ms, even if it crossed in 1 ms. The round trip of a busy
  link is not sampled, so it stayed at its value from before the fault.
- **Fix:** A link is busy only once large frames have been arriving for 20 ms without a break.
- **Test:** [Priorities](../link-priorities.md) have replaced this mechanism and its tests.
  `replace_leader_whose_round_trip_rises_beside_large_writes`.

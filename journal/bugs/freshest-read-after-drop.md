# A deposed leader served a `Freshest` read of a dropped table

- **Found by** the simulator. The checker was then relaxed, and a tester of the commit path showed it on real processes.
- **Symptom:** a paused leader resumed, and returned the rows of a table whose drop had been acknowledged.
- **Cause:** only `Latest` reads waited for a floor, which a deposed leader cannot close.
- **Fix:** `Freshest` reads wait for one too, and the checker exempts none. The first read of `read_then_write` still
  skips it, since its commit validates it. **Cost:** a round trip, and a majority of the timeline's replicas.
- **Tests:** `refuse_freshest_read_of_dropped_table_on_deposed_leader`, and the checker's
  `detect_freshest_read_of_dropped_table_from_before_the_drop`. The simulator did not find the bug again in 3,000 seeds.

# Probes for leaders outnumbered the commits after an outage

- **Found by** the simulator, in a search for the slow recovery of 48 machines from a power loss.
- **Shows as** about 70,000 `FindLeader` hops a second, and 2,400 answers, on 48 simulated nodes that were offered 3,250 commits a second.
- **Cause:** every gateway probed each partition with a late reply every 15 ms, and asked every node about it every 200 ms once a probe had waited for 80 ms. After an outage that is every partition.
- **Fix:** the interval is a quarter of the duration of the series, from 15 to 400 ms. Probes of every node share one interval of 15 ms for each node, and a partition first waits that long.
- **Cost:** a leader whose announcement was lost is found up to 400 ms later. If the placement does not name it either, that takes 0.7 s more on 48 nodes, and as much again for each other partition without a leader.
  [recovery-at-scale.md](../recovery-at-scale.md) has the measurements. By itself, its gain was not told from the noise.
- **Tests:** `probe_a_slow_leader_less_often_until_the_series_ends` and `share_wide_probes_among_partitions_without_leaders`.

# The clock of the backup's machine shifted the restored timeline

- **Found by:** a tester of recovery
- **Symptom:** With that clock a day behind, the new cluster started a day ahead. One that is ahead would hide a
  real lead.
- **Cause:** The lead of the timeline was measured against that clock.
- **Fix:** It is measured against the median of the nodes' clocks. Cost: a backup waits up to 1 s for a silent node.
- **Test:** `choose_the_median_of_the_nodes_clocks` in `backup.rs`.

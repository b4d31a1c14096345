# A new leader ignored the retractions in open stages

- **Found by:** CI. Under load, `count_open_stages_toward_allowance_for_retractions` once committed 2 MB of retractions of absent rows over a storage quota.
- **Cause:** The allowance charged only what the leader itself had admitted, and a measurement could only lower that charge. So a new leader
  began at 0 beside open stages. So did one that had lost the partition for one measurement, or whose chunk took over two measurements to apply.
  The test's transaction needs three allowances, which one election and the return to the preferred leader give it. The failed run's logs
  were not kept, so this cause is inferred. Killing the leader repeats the fault.
- **Fix:** Each replica sums the retracting chunks of each stage as it applies them, and the charge is never below that sum. A node
  updates its allowances when it begins to lead a partition, and not only at the next measurement.
- **Cost:** A scan of each staged chunk up to its first row that is no retraction. The sum is not stored, so it omits the chunks in a checkpoint that a replica has loaded.
- **Test:** `count_stages_of_earlier_leader_toward_allowance_for_retractions`

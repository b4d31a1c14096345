# A restore repeated the timestamps of a forced recovery

- **Found by:** a tester of repeated calls and recovery
- **Symptom:** After a backup and a `recover quorum --min-timestamp` an hour ahead, `init --from-backup --trust-clocks` on new machines stepped back by 3,588 s.
  A recovery with `--trust-clocks` led the clocks by 6.7 s, and the restore's margin is 5 s.
- **Cause:** A survivor that had kept running reported its ceiling, up to 11 s ahead, as its highest timestamp. The recovery added 12 s for the ceiling again, and waited
  only for those. And the flag asked about clocks alone, although an operator's bound also puts the timeline ahead.
- **Fix:** A node reports the time at which its ceiling was raised, so the recovery is still above that ceiling, and adds no lead. The flag also states that no
  recovery had `--min-timestamp`, or ran on an earlier release.
- **Why it has to ask:** The backup precedes the recovery, and new machines have no marker. So all inputs of `init` are the same with any bound, and with none.
- **Test:** `test_restore_above_timestamps_of_forced_recovery`. It replaces an expected failure whose operator passed a flag that is now false.

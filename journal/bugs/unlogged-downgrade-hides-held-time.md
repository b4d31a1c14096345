# After a failover, a dropped source answered for its successor's time

- **Found by:** a tester of [an earlier fix](downgrade-passes-drop-of-source.md)
- **Symptom:** A hold at a future time was downgraded to the last timestamp. After a drop, a re-creation and the leader's death, reads at that time
  returned the old rows and then the new ones.
- **Cause:** The leader reported only the times after unlogged downgrades, and its successor had the logged ones.
- **Fix:** It reports both.
- **Test:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `refuse_time_after_the_drop_of_held_source_without_its_version`. The refusal no longer depends on what a leader reports.

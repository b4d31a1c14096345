# A restored closed source forgot that it had answered in advance

- **Found by:** a tester of the fixes for replaced sources
- **Symptom:** A closed source was read at a future time, backed up, restored into a new cluster, dropped and loaded again. Once that time had
  passed, a read without a history version returned the new rows.
- **Cause:** A leader that has served a source since its creation reports only the times that it saw read. It had not seen the earlier cluster's reads.
- **Fix:** A restore from another cluster records all times above the backup for the name of a closed source. It does so between the creation and the
  publication, so the interval applies to the successors and not to the restored source, whose answers are the original's.
- **Cost:** Those successors need the history version at every given timestamp, as after a change of leader. So does the restored source itself if
  a restore has to create it again after that step.
- **Test:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `refuse_passed_times_that_sources_of_earlier_cluster_answered_in_advance`.

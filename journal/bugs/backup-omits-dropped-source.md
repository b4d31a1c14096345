# A backup omitted the times that a dropped source had answered for

- **Found by:** a tester of the fixes for replaced sources
- **Symptom:** A closed source was read at a future time and dropped. After a backup and a restore into a new cluster, a new collection of its name
  gave another answer for that time.
- **Cause:** A backup saved an interval only in the record of a live collection, and not the catalog's intervals of free names.
- **Fix:** A backup lists the catalog's intervals, and a restore records them. The listing waits until the catalog has logged the interval of every
  source that was dropped before it. The catalog now logs an interval at its next maintenance, and not only before a creation or a removal.
- **Cost:** A backup just after the drop of a source waits for its partition's next report. The manifest has one record for each such name.
- **Tests:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `refuse_future_time_of_earlier_history_after_each_replacement` and `refuse_passed_times_that_sources_of_earlier_cluster_answered_in_advance`.

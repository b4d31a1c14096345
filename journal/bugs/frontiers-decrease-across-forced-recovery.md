# Sinces and a source's upper decrease across a forced recovery

- **Found by:** exploratory testing of clients' histories
- **Symptom:** After `recover quorum` from a survivor that was 4 s behind, a view's upper was 4 s lower, and sinces were lower too, in 2 of 2 runs.
  Tables' uppers were not. The manual promised without exception that neither falls. 0.4.0 has it too.
- **Cause:** The partition keeps the survivor's frontiers, and adds a gap over the lost interval.
- **Not fixed:** Only the lost disks had the later frontiers. A source's writer chooses its upper, which may be an offset or the end of time, so only
  closing the source would be sure to reach it. A since could be raised to the gap's end, but that would discard all the history that survived.
  The manual now states the exception.
- **Check:** In two runs with decreased frontiers, 286 reads of a table and its view were repeated after the recovery, and again once the view had
  resumed. Each gave its earlier rows or `compacted`. The simulator's recovery profile checks the same. A lost append ahead of the present remains a known issue.
- **Later fix:** Every collection of a rebuilt partition is [named, and refused until it is accepted](../forced-recovery.md).
- **Test:** `refuse_sources_and_metadata_of_a_rebuilt_partition_until_all_are_accepted`.

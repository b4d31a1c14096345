# A freshest read timed out although a held timestamp had become readable

- **Found by:** a tester of reads
- **Symptom:** A read of a held table and a lagging source on another partition timed out after the source passed the hold. A new read succeeded.
- **Cause:** Since [an earlier fix](waiting-reads-stop-compaction.md), a waiting read chose a timestamp above the history that only holds keep, and never chose again.
- **Fix:** The read still waits and holds there. It also polls the frontiers, and reads at a lower timestamp if one becomes readable first. If that attempt fails, the wait continues.
- **Cost:** Such a read describes its targets every 500 ms, and may notice the lower timestamp that much later. Any other freshest read of a source does so at most once.
- **Test:** `finish_freshest_read_when_a_held_timestamp_becomes_readable`

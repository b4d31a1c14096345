# A repeated S3 backup recorded the clock of its own machine

- **Found by:** a tester of backups
- **Symptom:** With that clock an hour behind, the new cluster led the clocks by an hour.
- **Cause:** Only the first run measured the nodes' clocks before its segment.
- **Fix:** A single run always does. A resumed one keeps the previous lead until it has. The clock is read after the timestamp.
- **Test:** `keep_the_lead_of_the_timeline_until_the_clocks_are_measured`.

# A restore had appends that followed its timestamp

- **Found by:** a tester of backups
- **Symptom:** A source with offsets had an append from 4 s later. So could one whose writer had skipped the timestamp.
- **Cause:** The store did not record when an offset was appended. For a skipped time, the restore ignored readable times before the segment.
- **Fix:** Off-timeline uppers are in the [change log](../scoped-savepoints.md). A restore returns to the time before a gap, or has the source unwritten, or is refused.
- **Test:** The random test in `continuous_backup`.

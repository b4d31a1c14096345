# A large source with few offsets could not be restored

- **Found by:** a tester of the operator's tools
- **Symptom:** The restore of 2.25 GB at 100 offsets always failed with "write is too large".
- **Cause:** Each batch needs a timestamp below the snapshot's. Batches had a fixed size, and the remainder became
  one append.
- **Fix:** The rows are spread evenly over those timestamps, in staged appends. They were appended at the same
  timestamps, so each share fits.
- **Test:** `spread_a_snapshot_over_its_timestamps` in `load.rs`, and
  `restore_a_source_with_few_offsets_in_staged_appends` in `tests/backup.rs`.

# Rows that are written during a first size scan count twice

- **Found by** the developer of [live sizes](../live-sizes.md).
- **Symptom.** After a restart beside writes, `stored_bytes` was 96 kB above the table's 8.8 MB, and stayed there while a savepoint held the since.
- **Cause.** A row ahead of the scan's position is both in its result and among the later writes. The correction needs an earlier size, which a first scan lacks, and garbage hides the excess.
- **Open.** The next scan corrects it, once the since has advanced.
- **Expected failure.** `test_count_rows_that_are_written_during_first_scan_once`.

# A log archive blocked an erasure while a node was down

- **Found by** a tester of storage.
- **Symptom.** `tenant drop --wait` did not return once the catalog had logged more than its share of memory for a stopped node.
- **Cause.** The erasure waits for every batch file that no manifest lists, and only partitions discarded their archives, at an earlier step.
- **Fix.** The engine drops every archive when it lists those files. Skipping the control groups would have missed a partition's archive that began between the two steps. **Cost:** that node gets a snapshot of the catalog.
- **Test.** `drop_archive_that_an_erasure_waits_for`, `test_finish_erasure_beside_log_archive_of_catalog`.

# Large transactions did not count toward a storage quota until a checkpoint

- **Found by:** a tester of the fixes for quotas
- **Symptom:** Under a quota of 20 MB, a tenant measured 4 MB six seconds after a commit of 80 MB, and a second one was accepted. 0.4.0 did the same.
- **Cause:** The measurement ignored the commits and drops in memtables, which give flushed and frozen rows their owner.
- **Fix:** It applies them in order, as a read does. A dropped collection thus also stops counting at once.
- **Later:** Rows counted only from their commit, so a tenant could stage any number of 2 GiB transactions and then commit them all. Staged insertions now count toward the quota, at the cost of a pass over the open stages in each measurement. `count_open_stages_toward_a_storage_quota` tests it.
- **Test:** `measure_flushed_and_frozen_rows_of_a_stage_from_its_commit` in `jovial-storage`.

# A stream whose creation a recovery had lost committed its lines twice

- **Found by** a tester of the operator's tools, with random recoveries.
- **Shows as** every row with count 2. The catalog and the stream's partition lose the stream's table, and another partition keeps the rows.
- **Cause:** a new stream skipped every check, since no position could be wrong.
- **Fix:** if the catalog may have had the name before, the first opening starts at its table's creation, which no acceptance does. Such a stream is `fenced` on a table that kept part of a lost commit.
  A table that was created ahead cannot use that start, which would refuse tables that were replaced since, so its opening checks the whole tenant.
- **Cost:** one lookup in the catalog at the first opening of a replacement. After such a recovery, each new stream on an affected table needs `accepts_loss` once.
- **Test:** `check_repeats_without_record_tables`, in `refuse_unknown_keys_and_imports_whose_rows_a_recovery_may_have_kept_alone`.

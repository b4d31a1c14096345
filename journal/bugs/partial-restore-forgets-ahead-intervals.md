# A restore of one tenant forgot the times that other names had answered for

- **Found by:** a tester of backup and restore
- **Symptom:** The closed source `staging/s` was read at a future time. After `init --from-backup` and `restore --tenant acme --as staging`, that time
  gave acme's rows without a history version. A new collection of a tenant that was never restored did the same.
- **Cause:** The selection of a tenant discarded the records and intervals of the others, and the remaining intervals were recorded after the creation.
- **Fix:** Every restore records the intervals of all names in the backup. Only those of a tenant that it restores under its own name follow the creation.
- **Cost:** In a recovery tenant by tenant from one backup, a closed source of a later tenant needs its history version at every given timestamp after
  the backup's. The catalog has one interval per name, so it cannot exempt that source. Latest reads and views are unaffected.
- **Tests:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `refuse_future_time_of_earlier_history_after_each_replacement`, in its step with `--as`, and `compute_a_view_of_a_closed_source_that_is_restored_after_another_tenant`.

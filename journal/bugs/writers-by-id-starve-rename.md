# Writers by id kept a swap pending

- **Found by:** a tester of the core
- **Symptom:** Under a steady load of transactions on two partitions, a swap took over 10 s, and both names were unavailable.
- **Cause:** The partition waited for a moment without any undecided transaction on the table.
- **Fix:** It waits only for those with an earlier name version.
- **Test:** `end_a_former_name_beside_undecided_transactions_by_id` in `partition/tests`.

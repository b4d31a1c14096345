# On nearly full disks an indeterminate commit cannot be settled

- **Found by:** a tester of recorded histories
- **Symptom:** `GetOutcome` of an unused key failed with `overloaded`, and so did a repeat of the commit.
- **Cause:** "Not committed" is final only with an abort record in `TENANT/_idempotency`, and leaders refused every row.
- **Fix:** A commit of one row of at most 1 KiB to that table may use the reserve. A tenant can invent keys, so a leader admits 1,000 per tenant
  and partition, and 8,000 in all, until the partition has space. Beyond that, `GetOutcome` of an unused key is still `overloaded`.
- **Test:** `decide_outcome_of_unused_key_while_all_disks_are_full`, `limit_key_records_in_disk_reserve_by_tenant_and_by_node`,
  `exempt_key_record_from_full_disk_but_not_from_flush_backlog`
- **Cost:** At most 8 MiB of rows from each leader.

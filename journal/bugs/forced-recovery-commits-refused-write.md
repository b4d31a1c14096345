# A forced recovery committed a refused transaction, and named no table

- **Found by:** exploratory testing of clients' histories
- **Symptom:** A leader logged a commit and crashed before replicating it. The other two voters refused the resend as `conflict`, or answered
  `GetOutcome` with "not committed", and then lost their disks. After `recover quorum`, latest reads had the row, in 5 of 6 runs. 0.4.0 has it too.
- **Cause:** The survivor commits its whole log. Only tables that shared a commit with another partition were named.
- **No survivor can decide:** Let A lead, log the entry `e`, send it and crash. In one history, B receives `e`, is elected, commits it and
  acknowledges the resend. In the other, the message is lost, and B refuses the resend. Then B and C lose their disks. A's disk is the same in both,
  and no other group records the outcome of a single-partition write. Discarding `e` loses an acknowledged write in the first, and keeping it
  applies a refused one in the second. It is kept, since an operator can retract a row but cannot recreate one.
- **Fix:** Each entry has the timestamp that its proposer knew to be committed. At a forced term, each table with a write or a yes vote above the
  highest of those is named, and refused until `recover accept`. A table of idempotency keys is treated like any other.
- **Cost:** A recovery also names the tables that were written just before the survivor's log ends, although those writes were usually acknowledged.
  That is one round of replication under load, and at most 400 ms otherwise, since an idle leader logs an entry that often. No format changes.
- **Later fix:** A refused append or metadata change took effect too, and was not named. A recovery now [refuses every collection](../forced-recovery.md) of
  a rebuilt partition, which replaces this rule.
- **Tests:** `refuse_every_collection_of_a_rebuilt_partition_until_it_is_accepted`, `refuse_sources_and_metadata_of_a_rebuilt_partition_until_all_are_accepted`

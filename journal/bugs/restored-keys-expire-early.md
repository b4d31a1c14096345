# Restored idempotency keys expired at once, so a retry committed again

- **Found by** a tester of restores. Release 0.4.0 has it too.
- **Symptom.** A tenant was restored into a cluster whose sessions had run for one key retention since the backup. Its keys were removed at
  the next cutoff, and a repeated commit doubled its rows.
- **Cause.** The expiry keeps a key that has an update above the cutoff. A restored table has no history at that cutoff, and `compacted`
  counted as no update.
- **Fix.** No key expires until the cutoff has reached its table's creation, which for a restored table is its publication.
- **Cost.** Restored keys stay for a whole retention.
- **Test.** `keep_restored_key_for_retention_although_cutoff_is_above_its_commit`.

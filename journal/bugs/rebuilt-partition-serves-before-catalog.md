# A rebuilt partition served a partial transaction until it had applied the catalog

- **Found by:** a developer, while tracing [the omitted table](recovery-omits-refused-table.md)
- **Symptom:** The survivor had a copy from before its table moved away, shared a transaction and moved back. A session that kept reading
  during `recover quorum` saw one part of that transaction, in 3 of 3 runs. The command line did not, since it resolves names first.
- **Cause:** Only the catalog's placements show that a copy is outdated. A rebuilt catalog sends none until the partitions have resumed and reported.
- **Fix:** A rebuilt partition refuses its clients until it has resumed and applied placements. A fence during the suspension voids earlier ones.
- **Cost:** It serves one report and one log entry later, and never if the catalog cannot be rebuilt. One more flag in checkpoints of version 3.
- **Later fix:** A survivor that ran on with [an outdated view of the catalog](survivor-serves-with-outdated-catalog.md) still served early.
- **Test:** `refuse_a_rebuilt_partition_until_it_has_applied_the_catalog`, `resume_an_empty_partition_without_placements`

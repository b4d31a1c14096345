# A backup had a part of another restore

- **Found by:** a tester of the operator's tools
- **Symptom:** A timestamp of a continuous backup had some of the 25 collections of one restore.
- **Cause:** The catalog publishes them in one step, but each partition stamps its own collections.
- **Fix:** An ordinary backup takes another timestamp while a published restore has a later stamp. A continuous one records a gap from the first stamp to the last.
  The feed does not say which collections were published together, so [the restore records that](backup-joins-two-restores.md).
- **Rejected:** Moving the stamps to one end of the interval. That is exact only with the right grouping, and if nothing wrote the early collections meanwhile.
- **Cost:** Each restore into a cluster prints a short gap.
- **Tests:** `restore_all_or_none_of_the_collections_of_a_publication` and `separate_publications_at_a_write_of_the_later_restore`. The ordinary backup's retry has none.

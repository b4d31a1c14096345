# `recover quorum` can omit a table that it refuses (open)

- **Found by:** a tester of the fixes for recovery
- **Symptom:** In 3 of 8 runs, the command named no table, although one that had moved away and back was refused until `recover accept`.
  Otherwise it named that table several times. No partial transaction was read.
- **Cause:** From reading: the partition marks the table when it applies the catalog, and `list_losses` does not wait for that. No fix was tried.
- **Related:** `jovial status` omits every such table, and `jovial explain` blames a move or creation for a suspended partition.
- **Test:** None yet.

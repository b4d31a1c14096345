# The repeat of an import that retracts its own rows was refused

**Found by** a tester of the check for truncated imports, before its release.

**Symptoms.** The repeat was `compacted`, and the advised new label applied the file twice.

**Cause.** The check took every insertion for a row that the table should still have.

**Fix.** The check uses net counts, from an external sort: see [import-after-truncation.md](import-after-truncation.md).

**Test.** `refuse_to_skip_imported_rows_that_later_writes_have_undone`.

**Cost.** The sort.

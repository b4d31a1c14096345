# The repeat of an import that retracts its own rows was refused

**Found by** a tester of the check for truncated imports, before its release.

**Symptoms.** The repeat was `compacted`, and the advised new label applied the file twice.

**Cause.** The check took every insertion for a row that the table should still have.

**Fix.** A file with a retraction among its skipped rows is not checked, since net counts would need memory for the whole file. So its repeat after a truncation is skipped.

**Test.** `refuse_to_skip_imported_rows_of_which_the_table_has_none`.

**Cost.** None.

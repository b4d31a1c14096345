# A large truncation never finished under a write rate

- **Found by** a developer, who looked for other retries that ignore progress.
- **Symptom.** A truncation of 5 MB at 1 MB/s staged its retractions, and its commit then failed as `overloaded`.
- **Cause.** A commit waits for the debt of its own stages, but only those of its writes counted, and not those of its retractions.
- **Fix.** Both count. It has no cost.
- **Test.** `truncate_table_whose_staged_retractions_wait_for_the_write_rate`.

# A source with 1,024 gaps could not extend its last one

- **Found by** a tester of the clients.
- **Symptom.** The append was `invalid`, so a failed view in that state could neither refuse reads nor recover.
- **Cause.** The check of the limit ignored that the append merges with the last gap.
- **Fix.** An append that adds no gap passes.
- **Test.** `extend_last_gap_of_source_at_the_limit`.

# A join under the opener's lease made an exclusive handle shared

- **Found by:** a tester of the core
- **Symptom:** The exclusive handle's append from a stale upper then succeeded, and its rows were skipped.
- **Cause:** A join and `share` send one mutation, which the opener's lease may always send.
- **Fix:** A join first checks that the source's writer is shared. Cost: one more request.
- **Test:** `give_no_writer_by_name_access_to_a_swapped_source` in `client/renames.rs`.

# A hold that overlapped a swap protected the former table

- **Found by:** a tester of the catalog
- **Symptom:** The hold had a timestamp above the swap. Renewals succeeded, and a read by name there was `compacted`.
- **Cause:** An acquire carried no name version.
- **Fix:** The partition checks one, from cluster version 7 on, and a session resolves the name again. Cost: 2 bytes for each collection of an acquire.
- **Test:** `refuse_each_call_through_a_stale_name` in `client/renames.rs`, and the simulator's `names` profile.

# A Python hold on a renamed table did not move to another session

- **Found by:** a tester of the clients, and a review
- **Symptom:** After a rename and the end of the hold's session, a read in the hold's block was `compacted`.
- **Cause:** `AcquireHold` resolved the former name, and only compared `collection_ids`.
- **Fix:** The ids select the collections, within the tenant of the given names. Cost: one lookup in the catalog for each move.
- **Test:** `test_move_hold_of_swapped_table` in `test_renames.py`.

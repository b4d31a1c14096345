# A Python hold did not move once one of its collections was dropped

- **Found by** a tester of the clients.
- **Symptom:** after its session died, a read of another held collection raised `CompactedError`.
- **Cause:** the move acquired the original list, which was `not_found` for good.
- **Fix:** it finds the remaining collections by bisection, and holds those until the first session renews again.
- **Test:** `test_move_hold_of_which_one_collection_was_dropped`.

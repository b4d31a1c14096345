# `collection move` reported a definite error after it had moved collections

- **Found by** a tester who followed up open leads.
- **Symptom:** one of two moves was cancelled. The command ended with `conflict`, which means that nothing changed.
- **Cause:** it reported the first collection that had not moved, whatever the others did.
- **Fix:** the error is `indeterminate` if any of them is on the destination.
- **Test:** `cancel_a_move_that_waits_for_a_staged_write`.

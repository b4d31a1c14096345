# A late copy of a repeated call undid later ones

**Found by** a tester of the clients, with a delayed link to one of two sessions.
**Showed as** a view that returned to an earlier definition, a savepoint that moved past the returned timestamp, a new hold that was released, and a stream's only writer that was fenced.
**Cause:** Python repeated these calls after an unknown outcome and reported success, and nothing voided the first copy.
**Fix:** each carries a sequence or its expected state. [The decision](../late-copies.md) lists all calls and the cost.
**Test:** `clients/python/tests/test_late_copies.py` loses, delays and duplicates each of them at random, against a model.

# A drain made a running removal wait for good

**Found by** a tester of the operator's tools.

**Cause.** `node remove` noticed only an undrain, and not that a drain had replaced the node's state.

**Fix.** It fails with `conflict` in both cases.

**Cost.** None.

**Tests.** `end_removal_that_a_drain_replaces`.

# A leadership that was reported as ended went on writing

**Found by** a tester of the clients.
**Showed as** a stream that committed after `RenewLease` was `fenced` and `CloseLease` had succeeded, while no successor was elected.
**Cause:** an expired handle was only removed, and the stream's clone of the lease stayed renewed. In Python, a lease whose `CloseLease` was lost kept its children and its streams.
**Fix:** a lease is closed before its handle is removed, and a child's renewal renews its parent's handle. Python ends the children with their parent, and refuses further transactions of open streams. It costs nothing.
**Test:** `test_close_unrenewed_leadership_that_has_stream` and `test_end_children_and_streams_of_lease_whose_close_is_lost` in `clients/python/tests/test_late_copies.py`.

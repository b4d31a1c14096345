# The catalog's leader sent each node several snapshots after an outage

- **Found by** a profile of 48 processes that had restarted together: the control threads still encoded collections seconds later.
- **Shows as** 201 to 632 updates of over 30,000 entries for 48 nodes. On a starved host they went on for 35 s.
- **Cause:** each node's timeout was that of a single transfer, 150 ms and 20 µs for each entry. When all nodes needed a snapshot it expired for all, and each copy delayed the others.
- **Fix:** the time for each entry is multiplied by the number of waiting nodes, up to 4, and doubles with each resend, up to 8. That left 99 to 217 updates. Why they exceed 48 was not traced; a new leader sends its own.
- **Cost:** if the snapshots of four or more nodes are really lost at once, they are repeated after 12 s instead of 3 at 150,000 collections. The first resend of a single one is as early as before.
- **Tests:** `repeat_no_snapshot_that_shares_the_network_with_those_of_other_nodes` and `repeat_a_lost_snapshot_at_doubling_intervals`.

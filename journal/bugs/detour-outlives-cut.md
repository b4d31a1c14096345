# A detour outlived its cut, and its failure stranded requests

- **Found by:** a tester of the core. It came with the detours, and no release has it.
- **Symptom:** After a cut link had healed, its traffic stayed on the detour for as long as the load lasted. When the detour's node was
  killed, requests got no answer for 2.3 s, or for their whole timeout of 10 s beside large writes.
- **Causes:** Each message that arrived through a detour put its recipient on that detour, so the two ends kept each other there.
  A direct pong ended a detour together with its timeout, so nothing reported the messages that were lost on it. Neither did the close of
  the connection to the detour's node. And a busy direct link extended every wait for a reply to 40 s.
- **Fix:** A node follows its peer's detour only if the direct link has not just answered, and only a request that may be large waits
  longer on a busy link. These two came with the fix of [low bandwidth](low-bandwidth-node-stalls-commits.md), and the tester's two
  cases pass with them alone. In addition, a detour that is left, or that only the peer uses, is pinged until it answers a ping from
  after its last use. Its timeout counts as a loss, and so does the close of the connection to its node. A large request that took a
  detour is not exempt from such a loss; that has no test of its own.
- **Cost:** One or two more pings when a detour ends.
- **Later fix:** A reset of the detour's second connection was noticed only by the timeout of the reply. The detour's node now passes its
  losses on. See `report_loss_on_detour_when_its_second_connection_is_reset`.
- **Tests:** `leave_detour_when_pongs_reach_its_ends_at_different_times`, `report_loss_on_detour_that_fails_as_direct_link_recovers`,
  `report_loss_on_detour_when_connection_to_its_node_closes` and `report_no_loss_when_working_detour_ends`.

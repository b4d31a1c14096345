# The balancer ignored disk space

- **Found by:** a tester of disks and membership
- **Symptom:** Nodes that were added to a nearly full cluster got no replica. A rebuild kept a destination that was too small,
  beside an empty large node.
- **Cause:** One unfit node stopped all balancing, as a silent one does. Nodes did not report their capacity, and a pending
  change was replaced only if its destination died.
- **Fix:** Only a silent node pauses balancing. Each node reports how many bytes of replicas it can hold, which does not change
  while it receives one. Every kind of move respects that, a nearly full node gives up replicas, and a destination that is
  unfit or too small is replaced.
- **Cost:** A disk that another program fills for a few seconds starts moves.
- **Test:** `move_replicas_off_full_nodes_and_not_back`, `balance_beside_an_unfit_node` and
  `replace_a_destination_that_is_too_small` in `catalog/balancer/tests.rs`.

# A node with low bandwidth could stall a commit for over 5 s

- **Found by:** the simulator, with `--profile single-fault --fault low-bandwidth`, in 2 of 240 seeds
- **Symptom:** Commits took 5.6 and 5.2 s. Nothing is lost or answered wrongly. Those seeds do not replay on other commits, and none of 500
  further seeds reached 5 s. The causes come from the traces of the eight that exceeded 4 s.
- **Causes and fixes:**
  1. The detours around a leader's stalled links saturated its remaining link. That link's round trip stayed under 1 s for seconds, so
     no quorum reported the leader. A follower now joins another's report if the leader is distant from it.
  2. A commit waited for 2 to 3 s on a gateway that its client had already replaced as slow. A write under 64 KiB that has waited for 1 s
     is now sent again through a gateway that has proved prompt. The first answer counts.
  3. The node got leaderships back while its links were slow, since the round trip that it reports omits busy links. A leader now
     also checks its own round trip to the node.
  4. [A turn outlasted its commit](turn-outlasts-its-commit.md).
- **Result:** Before, 21 of 500 seeds exceeded 3 s. Afterwards, none of 300 fresh ones did.
- **Limit:** A node whose link to the leader is prompt gets a leadership back even if its other links have stalled. One such seed took 4.3 s with fixes 1, 2 and 4.
- **Cost:** A small write on a slow gateway may be sent twice. A preferred leader gets no leadership back while its link to the current leader is slow.
- **Tests:** `replace_leader_only_if_its_links_to_every_quorum_are_narrow` for the rule that has replaced 1 and 3, and
  `resend_only_small_commit_from_slow_gateway_to_prompt_one` for 2. `commit_while_one_node_has_low_bandwidth` runs with and without a seeded scheduler.

# A node with low bandwidth stalls small commits

- **Found by:** a tester of the core
- **Symptom:** With one node at 50 kB/s beside commits of 300 kB, small commits stalled for 16 to 51 s. Release 0.4.0 stalled for 1.2 s.
- **Cause:** Timeouts are 20 times longer on a busy link, so that a large commit deposes no leader, and a saturated link is always busy.
  So the node kept its leaderships, no detour was taken, and a gateway held forwarded requests for up to 40 s.
- **Fix:** Nothing changes unless a better path has been measured.
  - A follower whose pings to its leader take 1 s sends padding to the other voters. A quorum of followers whose links to each other
    are four times as fast ends the term. The leader cannot decide that, since their reports wait on its links. Its successor tells
    it of the new term through a detour.
  - A pending ping counts toward a link's round trip, so small messages take a detour around a busy link. Large ones stay on it.
  - Only a forwarded request that may itself be the large message gets the longer timeout.
- **Rejected:** Replacing a leader after a round trip of 1 s, without a measurement, caused many more elections where every link is slow.
  Comparing with any other link of the node would depose every leader where the links between zones are slower than those within one.
- **Cost:** Small commits stall for 1.5 to 2.3 s. While a link has stalled, padding takes up to a fifth of the time of the other links
  in its groups. A node that has caught up gets its leaderships back, so the stall can recur with each large commit.
- **Tests:** [Priorities](../link-priorities.md) have replaced this mechanism and its tests.
  `replace_leader_only_if_its_links_to_every_quorum_are_narrow`, `send_short_messages_past_large_one_on_narrow_link`, and the simulator's
  `commit_while_one_node_has_low_bandwidth`. `commit_beside_large_commits_while_one_node_has_low_bandwidth` adds large commits, with which [a rare stall remains](../slow-nodes.md).

# One cut link kept a drain or a rebuild from ending

**Found by** a tester of large clusters.

**Symptoms.** Of six nodes, two in different cells lost their link. After a drain or a death in one of those cells, four partitions still had the leaving voter after 90 s.

**Cause.** The balancer chose destinations without regard to links. Raft's messages take no detour, so the learner never got its copy, and no move has a timeout.

**Fix.** A leader reports the members that it has not reached for 1 s. If such a member is live for 2 s more, the catalog takes that link for cut until a leader uses it again, or for a minute after the last report.
It then chooses another destination that spans as many zones. If there is none, as on four nodes, it moves the leadership to a voter that reaches the destination. Balancing sends no replica to a node with a cut link to the group.

**Rejected.** A timeout for moves cannot tell a large copy from a stuck one, and would choose the same node again. Detours for Raft would put whole snapshots on a third node's links.

**Cost,** counted. One byte for each group in a node's report. A blocked move loses about 4 s. The report's field is a hint, so a leader or a catalog of release 0.6.0 behaves as before.

**Tests.** `finish_a_drain_beside_any_cut_link` in `jovial-core`, and `test_finish_drain_beside_cut_link` on real processes.

# `status`, `ready` and `safe-to-stop` ignored cut links

**Found by** a tester of large clusters.

**Symptoms.** With the link between two followers cut, `safe-to-stop` approved the stop of their leader, and two partitions then had none. With one cell of three cut off from the others,
a third of the partitions served nothing, while `status` said `healthy` and `ready` succeeded on its nodes. A group with two voters in one of three zones was not mentioned.

**Cause.** Health meant a Raft leader and a majority that answers the caller. A commit also needs the timeline, and an election needs the voters to reach each other. A node counted as having reached the timeline from its first contact on.

**Fix.** Each replica reports the members that it has not reached for 1 s, and each node whether the timeline's majority has left its probes unanswered for 3 s.

- `failures_survivable` and `safe-to-stop` share `CutLinks`, which requires a majority whose members all reach each other. One voter that reaches a majority is not enough, since it may have the shortest log.
- A node without the timeline is not ready, and the partitions that it leads are unavailable.
- `status` names the cut links between voters, and the groups with a majority in one zone.

A link between nodes that share no group is not reported, since their messages take a detour.

**Cost,** counted. One byte for each replica in a node's status. Both fields are hints, so a node of release 0.6.0 reports neither.

**Tests.** `test_refuse_stop_that_leaves_two_disconnected_voters` and `test_report_disconnected_cell_as_unavailable` on real processes. `count_survivable_failures`, `count_failures_that_leave_a_connected_majority`
and `name_group_with_a_majority_in_one_of_three_zones` in `jovial-client`.

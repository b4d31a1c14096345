# One cut link blocked tables, catalog changes and the release of holds

**Found by** the fault benchmark, as commits that waited for a whole cut, and by testers of the commit path and of the cluster. With the
link between two of three nodes cut, a transaction stayed undecided, creates and drops failed, and a dead owner's holds stayed.

**Cause.** Every group kept its leader and a majority, so no election could help. But a gateway, a coordinator and a follower of the authority or
the catalog each needed a direct link to a leader.

**Fix.** While a link is suspected, every message but Raft's takes a detour through a node that passes on pings. A receiver answers by
the same detour, or else the first reply of a one-way cut would be lost. The protocols already allow late and reordered messages, and a
floor depends on batch numbers and not on a link, so timeline reports and votes may take it too.

Moving the leaders to a node that reaches both ends was rejected: one node would lead everything.

**Cost.** One more hop for those messages during a cut. Finding the detour takes 0.3 to 1.2 s.

**Tests.** `serve_both_sides_of_cut_on_three_nodes` and `serve_both_sides_of_cut_on_six_nodes`, `route_around_cut_between_two_zones`, and the simulator's fault `cut-link`.

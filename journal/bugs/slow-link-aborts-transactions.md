# One slow link blocked transactions on several partitions

**Found by** a tester of the core. While the delay between two nodes rose to 400 ms, some clients committed nothing to some pairs of
tables, for the whole 24 s of the fault. With the same link cut, the longest gap was 0.4 s.

**Cause.** Only a silent link got a detour. The gateway's `Prepare` took the slow link to one participant. The other participant began
recovery after 300 ms, and its `ForceVote` arrived first on a fast link. The recovery timeout followed only that node's own votes, which
were fast, so every attempt aborted in the same way.

**Fix.** Pings measure each path, and a detour replaces the path in use if its round trip is 250 ms shorter. A `ForceVote` overtakes a
`Prepare` only if the path through its sender is 300 ms shorter, and that path is then a detour. For a `Prepare` that is slow on every
path, a recovery that aborts doubles the node's recovery timeout for 10 s, within the existing maximum of 2 s.

A node no longer adopts its peer's detour while the direct link answers. Under steady traffic the two ends could keep each other on it.

**Cost.** A link with a round trip over 250 ms is pinged on two more paths. If a second gateway fails within 10 s of the first, its
transactions are recovered after 600 ms instead of 300 ms.

**Tests.** `commit_across_partitions_while_one_link_is_slow`, with the simulator's fault `slow-link`;
`route_around_slow_link_until_it_recovers`, `choose_fastest_detour`, `leave_detour_when_pongs_reach_its_ends_at_different_times` and
`double_recovery_timeout_once_for_concurrent_aborts`.

# A leader that was cut off from the timeline kept its partitions

**Found by** a tester of the core. On nine nodes, one lost its links to three of the five timeline replicas, and its partitions
served nothing.

**Cause.** Timeline reports needed direct links.

**Fix.** They take [detours](cut-link.md) too.

**Cost.** As there.

**Tests.** `route_around_cut_between_two_zones` and `serve_both_sides_of_cut_on_six_nodes`.

# Settings of a running cluster

## Problem

Only quotas, retentions and certificates could change without a restart. A rolling restart of five nodes takes half a minute and moves every
leadership, which is the wrong tool during an incident. And `--rebuild-delay` was the option of whichever node led the catalog.

## Decisions

**Four settings,** each for a situation of the runbook: `rebuild-delay` for planned maintenance, `snapshot-rate` to speed up or throttle a repair,
`balancer` to stop moves during an incident, and `log` to debug a node without losing its state. The memory limit and the threads were left out, since
they describe one machine and size buffers at the start. Timeouts of leases and elections were left out, since the promises rest on them.

**They are a field of the topology.** It already reaches every node, is saved on each disk, and is taken from a node's newer copy after a forced recovery.
A system table would need a watch on each node and a partition that is available, and the catalog's leader would have to read it. The price is that
a change sends a topology to every client, and that no setting can be secret.

**Values are text, by key.** With a typed struct, each later setting would need a cluster version. The leader validates before it proposes, and
applying an entry parses nothing, so replicas of two releases cannot disagree on a value.

**A setting overrides the node's option.** With the opposite order, `config set` would silently do nothing on nodes whose file names the key.

**A restore applies them only to a new cluster.** Restoring one tenant, or an old backup into a live cluster, must not switch off its balancer.

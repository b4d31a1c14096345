# Erasing a tenant

**Problem.** A dropped collection's rows stayed on disk without a bound. A drop only edits the manifest, and a merge needs 5% of garbage. Log segments are reused without
being cleared, and an idle log is never truncated. A trial found a removed tenant's key in all three logs 50 s later.

| Option | Verdict |
|---|---|
| A key for each tenant, which a drop destroys | It would cover backups and absent nodes too. But every row would be encrypted in the log and in the files, on the main job's path, and keys must stay sortable. Not built |
| The catalog lists the collections to erase | A node that was down for several drops needs the whole list, for ever |
| **One mark in the catalog. A node that is behind it removes all deleted rows** | Chosen, as in the [prototype](../experiments/unreleased-features/README.md). It costs a commit one branch for each log entry |

**Holes or rewrites.** Punching the dropped runs was the first plan, since it costs only their size and needs no free space. But a hole covers whole blocks, so the rows at
both ends stay, and zeroing a partial block can tear its live bytes, on all replicas at about the same time. Files are therefore rewritten. If the disk is short of space, they go one at a time.

**Zeroing or deleting log segments.** Deleting them needs space for new ones. They are overwritten instead, one at a time on another thread, and the log leaves its current segment only for a clean one.
The tail copy needed its own step: a short record leaves the later sectors of a long one.

## What differs from the prototype

- **A replica can bring the rows back.** A node that has reported may get a new replica from one that has not finished, with a checkpoint from before the drop, or with dropped runs.
  The sender now zeroes those runs. The receiver withdraws its report if a replica starts below the mark's timestamp, and the catalog wants all reports to stand for 1 s.
  The first design compared with each node's own time of erasure. Every later snapshot of an idle partition would then have caused another erasure, so the mark has one timestamp for all.
- **One erasure at a time.** An erasure discards the log archives. With one for each drop, frequent drops could keep a large follower from ever catching up.
- **Nodes that were down** are recorded in the catalog, and shown by `jovial status`. The prototype kept such a node unready instead, which would stall a rolling restart behind a rewrite and told nobody while it was down.
- **A running merge** that began before the drop writes the rows to a new file, so the engine lists its files only after those merges.
- **A forced recovery** can find a collection of a tenant that the catalog is still erasing, if it lost the removal and the next creation. That tenant becomes active again.
- **A watch** selected changes by the tenant's id, so one that was late would have missed the drops of an erased tenant. It selects by name.
- **Another tenant's view** can be a copy of the rows, so it blocks the drop.

## Usage for billing

The load meters that drive the balancer are 32-bit floats that decay, so they cannot be billed. Bytes are counted separately, as integers: writes by the leader from the effects that it applies, so
that a refusal or a follower adds nothing, and reads by the replica that serves the page. A node repeats a report until it is acknowledged, and the catalog adds each report once. A crash loses what the node had not yet reported, so the error favors the tenant.

## Cost

`brief.toml` ran for 20 s on 32 cores, three times each and alternating, before erasure and after it, usage, [roles](roles.md) and [traces](traces.md). The second build also has `jovial config`.
Nothing was dropped or traced during the runs.

| | Before | After |
|---|---|---|
| Store CPU, cores | 5.36 to 5.58 | 5.33 to 5.41 |
| Commit p50, ms | 2.75 to 2.93 | 2.77 to 2.89 |
| Commit p99, ms | 9.4 to 11.1 | 10.4 to 11.5 |
| Release build, s (one run) | 146 | 144 |
| Executable, MB | 58.2 | 60.2 |

The effect of an erasure on a loaded cluster is not measured.

# The promise check of release 0.6.0

The simulator and `jovial check` were written by the authors of the store, so they can share its wrong assumptions. For this check, a model that had read only the brief,
the README, the changelog and the docs listed the promises. It then recorded what clients sent and received under faults, and compared that with each promise.

## The added promises

The list of release 0.4.0 has 183 promises. Release 0.6.0 adds these.

| Feature | Promise | Check |
|---|---|---|
| Ordered streams | Transactions commit in order, exactly once. After a failure, a prefix has committed | The tables' contents are a function of the position. Every read and listen must equal it, and each commit needs its predecessor at a lower timestamp, or with merging the same |
| Named streams | An opening returns the exact position, and fences the previous writer. A restore returns the position with the data | Two writers compete for each stream. A restored stream is opened and compared with its tables |
| Changes by key | Upserts, deletes and truncations are atomic and in order. `require_value` holds at the commit | In a stream, as above. Three writers also change the same keys of two tables, and read at their commit's timestamp and the one before |
| Savepoints | One stays readable through failovers, moves and clock steps, never moves back, and releases its history at its drop | Reads at its timestamp, and a comparison with every since that any client saw |
| Trailing holds | One rises to the frontier less its lag, not above its limit, and stays readable | The same, and the exact timestamp after each advance |
| Advances | Each source has the checks and the fencing of an empty append | Two owners compete for four sources |
| Split snapshots | The ranges are disjoint and complete | The sum of their digests equals the model's |
| Replica reads | They are exact, and a latest one follows every acknowledged commit | Every read, from clients in each zone |
| Cluster replicas | A view equals its operator while replicas fail or change in number | Every read of a view, with one to three replicas requested |
| `view replace` | It takes effect at one timestamp, before it returns. Earlier times, listeners and dependent views are kept | A view cycles through four definitions. Reads and a listen compare it with its inputs and with a dependent view |
| Cascading drops | A drop fails while a view reads the collection, and `--cascade` drops the view | Both commands |
| Continuous backup | Every covered timestamp restores exactly, also after the backup was killed | Tenants are restored at a commit's timestamp or the one before, and compared with the model |
| Settings | `config get` is linearizable | It follows each change |
| Tenant drop | No write follows it, and a new tenant inherits nothing. After `--wait`, no live node has the rows | A random value is searched for in every node's files before the drop, after it, and after healing |
| Renames and swaps | They take effect at one timestamp, before they return. Rows, views and backups follow | Sessions read and commit by name. Each table has a row that identifies it |
| Roles | Each process works with its own role, and the read-only roles change nothing | Each node and service has its role's credential. A script tries 18 changes with each new role |

## Method

The harness is that of the check of release 0.4.0, with TLS and the workloads above. It shares no code with `jovial bench` or `jovial check`. Every write inserts a row with its own id, and
the model is the sum of the writes at their acknowledged timestamps. An audit listen gives the timestamps of writes whose outcome is unknown.

| Part | What it has |
|---|---|
| Clients | The Rust library, directly and through a relay; three sessions over HTTP; the `jovial` command; three controllers and four workers |
| Network | A proxy for each link, with a delay between zones. Cuts in one or both directions, splits, resets, jitter, and stalled connections whose requests arrive late |
| Nodes | Kills, crash loops, pauses, restarts of all nodes, empty and rolled-back disks, lost sync markers, and clock steps of up to an hour |
| Operator actions | Moves; adding, draining and removing nodes; drops and re-creations; backups and restores |
| After healing | Every workload must resume, every move finish, every hold be released and every since advance |

Runs are not seeded. A run fails if one of the new checks had no evidence.

Each new check was shown to fail. A run that corrupts one observation for each of the 24 checks made during the run reported exactly those 24 violations.
Another 25 violations were planted in a recorded history, 7 of them for the new features, and each was reported.

## What the harness had wrong

The first runs failed for these reasons. None was a fault of the store.

| Report | Cause | Change |
|---|---|---|
| A since inside the retention | A cluster now answers for no time before its creation | The since may be as high as the collection's creation |
| 4,229 lost commits of a stream | With merging, an insertion and its retraction shared a timestamp and cancelled, so the audit saw neither | A stream retracts only acknowledged rows |
| A covered timestamp was refused | A collection's metadata had changed twice, which the docs list as an uncovered interval | Such refusals are counted and logged |
| `init --from-backup` was refused | The clocks had been stepped forward | It passes `--min-timestamp`, as the changelog says |
| Three crashes | The harness had killed two backups itself, and a removed node had logged a line after its error | It recognizes both |

Two checks follow the changelog. Metadata versions no longer count from 1, so each must have one predecessor and one successor. After `indeterminate`, all later lines of
`jovial commit` are in doubt, and those that commit must be a prefix.

## Results

The release build of `4685acfc` passed at the first attempt, with TLS and a network delay: on 3 nodes with 95,000 commits and 844 faults, and on 12 with 81,000 and 954.
The release differs from it by one change, to the retry-after of a write rate. [The run with a power loss](small-machines.md) was on separate machines, with the benchmark's checker and an earlier build.

## Not checked

- Unsynced bytes at a power loss, and damaged or full disks. The nodes are processes of one machine, with their data in memory.
- Forced recovery, with `--accept-loss`; quotas and overload; rolling upgrades.
- gRPC, Python, the control API, sinks and the PostgreSQL replicator.
- S3, `--max-hold`, `--retention` and a second writer of a continuous backup; the expiry of a savepoint.
- Changes by key on a source; renames of sources and views; that a hot partition gets read replicas.
- Any bound on a stall, such as that of a view that loses one replica. A run requires only that everything resumes after healing.

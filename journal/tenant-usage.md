# Sizes and traffic that can be billed

**Problem.** Testers found `stored_bytes` doubled during moves, 0 after elections and inflated by garbage, and `written_bytes` short after drops and crashes. The costs below are counted, unless they say otherwise.

## Counting a collection once

| Option | Result |
|---|---|
| Omit imports, as well as frozen origins | Between the freeze and the move's end the collection counts nowhere, which lifts a quota. Reports from before and after the end still add up to two copies |
| Report each collection's size | Exact, but 15,000 to 2 million entries twice a second |
| A hash of the measured ids, compared with the catalog's | A tenant that keeps creating tables never has a size |
| **The catalog version of each measurement, compared with that of the tenant's last move in the partition** | Chosen. 2 to 9 bytes for each partition's report. The previous complete sum covers the gap, for up to 5 s |

## Sizes without garbage for every tenant

Scans ran only for tenants with a quota, at up to a tenth of a low-priority thread. The others now get a fiftieth, so a busy node spends up to 2% of one core more, and each write one lookup in a hash table.
A collection that gets its first row while it is tracked needs no first scan: otherwise a tenant with scratch tables would always be unknown.
A node without quotas lists its replicas' collections every 2 s, where it listed its leaders' every 5 s.
After a restart, a size is unknown until the scan, at a tenth of one thread. It counts toward a quota with its garbage meanwhile, since a lower bound would lift the quota for that long.

With the first fix, a moved table of 200 MiB still measured 264 MiB: a scan of the import met rows that also counted as later writes. A scan now never raises a size.
That is exact without garbage. Comparing each written key with the scan's position would be exact always, but costs each write, and does not work for a stage.

## Writes that survive a crash

| Option | Result |
|---|---|
| Followers keep volatile counts by timestamp | No new format, but a crash of all replicas loses what precedes a checkpoint |
| A cumulative count for each tenant and partition | The partition does not know tenants' ids, and a name can be reused |
| Seals by collection, which the node attributes | Written first. A node that restarts after a table's removal no longer knows its tenant |
| **Seals by tenant name, in the replicated state** | Chosen. An erasure waits for the last seal before it frees the name |

Each replica updates one hash table entry for each written table, as only the leader did. A written partition logs one command every 4 s.
Reads stay volatile: a durable count would put a write on each read's path.

# The promise check of release 0.7.0

## The question for separate machines

Processes on one machine share a page cache, so killing them loses no unsynced write. Do the promises hold on separate machines whose unsynced writes are lost at a power loss,
of one node, of a zone and of all nodes?

Six nodes in three zones are the smallest cluster in which a zone has several nodes and the control groups have five voters. A seventh machine runs the clients, and keeps its power.

## Method

A model that wrote none of the product's code extended the harness of [the check of 0.6.0](promise-check.md). Its checker shares no code with the store, `jovial bench` or `jovial check`.
Every write inserts a row with its own id, and the expected contents are the sum of the writes at their acknowledged timestamps. An audit listen settles the writes whose outcome is unknown.
All interfaces use the same collections, compete for one election, and are checked in one history. Runs are not seeded.

| Part | What it has |
|---|---|
| Interfaces | The Rust library, directly and through a relay; HTTP and plain gRPC to three sessions; the Python library; the `jovial` command |
| Security | Mutual TLS between all of Jovial's processes. Each node and service has its own role, and tenants and readers try nine forbidden calls |
| Writes | Blind, conditional, keyed and staged commits; idempotency keys; ordered streams; appends, advances and shared write handles |
| Reads | Latest, past and split reads; listens and their resumption; watches; holds, trailing holds and savepoints; sinks; read replicas on 12 nodes |
| Operations | Moves, renames, swaps and drops; views, their replicas and their replacement; settings; tenant erasure; backups, a continuous backup and restores |
| Faults everywhere | Kills and pauses of sessions, relays, controllers, workers and the backup; cut, stalled and reset client links; write rates |
| On one machine | Three zones with round trips of 6 to 16 ms; kills, pauses, partitions, empty and rolled-back disks, and clock steps; two PostgreSQL replicators; changes of membership on 12 to 14 nodes |
| On separate machines | Round trips of 10 to 20 ms, and nine power losses: three of a node, three of a zone and three of all. Each also deletes the sync marker, as a reboot does |

A run fails if one of a list of calls and checks, which covers every interface, has no evidence.

The checker reported all 23 violations that were planted in a recorded history, and all 20 observations that the clients corrupted in a live run.
Every power loss dropped an unsynced file beside the node's data. In a control run, the nodes skipped their syncs for 2 s before a power loss of all. Nodes then reported missing log records,
the store stayed unavailable, and the run failed.

## Results

### The release build

A second tester, who wrote neither the product nor the harness, ran each configuration once with the binaries and both client libraries of `61b69f2d`. The harness was unchanged.
The runs on one machine had six cores of a saturated host. Faults include operator actions.

| Nodes | Commits | Reads | Listen intervals | Faults | Longest observed hold of a silent owner | Result |
|---|---|---|---|---|---|---|
| 3 | 48,195 | 40,628 | 71,373 | 816 | 20.6 s | Passed |
| 12 to 14 | 27,262 | 23,248 | 51,480 | 669 | 20.8 s | Passed |
| 6 machines | 118,085 | 110,994 | 162,400 | 1,332, and the power losses | 20.2 s | Passed |

- The checker reported all 23 violations that were planted in the history of 3 nodes, and all 20 observations that the clients corrupted in a live run.
- The nine power losses dropped unsynced writes on each affected node, 27 of 27 times, and no node panicked. Those of all nodes, with a restart after 2 s, stopped commits for 9.3 to 11.1 s.
  The control with skipped syncs was not repeated.
- On 3 nodes, no commit was acknowledged for 6.0 s after the kill of one node, which came 1.1 s after a step of all clocks. The harness does not bound stalls.
  The cause is unknown, and that run's logs were not kept. A further run on 3 nodes, with five such kills and three such steps, passed with 33,469 commits and no stall of over 2 s.
- With the clocks 60 s behind, a distant client's estimate led by 147 ms after 85 s, and its held read succeeded.
- One unseeded pass on 12 to 14 nodes does not show that the failures below are gone. The estimate after an outage is a known issue, and a long partition can still expire a 10 s lease.

The second tester also reviewed the changes to the harness in the last table of the next section. None weakens a check for a loss or a wrong answer.

| Change | Assessment |
|---|---|
| The silent owner's limit | More lenient than the promise, since it would also exclude a stall with a quorum. So each excluded interval of the three runs was compared with the faults. Five of the six under load began with the loss of all nodes, and the sixth is the stall above. The holds' durations omit them. On 3 nodes they total 8.3 s, so the limit holds there without any exclusion |
| The default timeout after healing | Resumption with a timeout of 200 ms is no longer required. That timeout still applies during the faults |
| The load starts 6 s after `init` | It avoids a refusal that the README lists as a known issue, so a cluster's first seconds are not checked |
| Appends under plain leases | It adds calls, and the elected owners' commits are still required. The limit of 14 nodes, instead of 17, reduces the coverage |
| The two corruptions | Correct: the earlier ones could yield a valid history. A corruption without a candidate event still fails the run |

### The development build

These are all the runs of a development build, `6920d984`. Those marked * had the clients of `5a1ab118`.
The runs on one machine had six cores of a busy host. Faults include operator actions.

| Nodes | Commits | Reads | Listen intervals | Faults | Result |
|---|---|---|---|---|---|
| 3 | 36,107 | 30,932 | 51,355 | 265 | Passed |
| 3 * | 41,173 | 37,013 | 59,999 | 628 | Passed |
| 6 machines | 135,205 | 122,795 | 166,402 | 1,326, and the power losses | Passed |
| 12 to 17 | 42,005 | 32,468 | 68,786 | 674 | Failed: a held read was refused, and one workload did not resume |
| 12 to 17 | 22,247 | 18,484 | 38,085 | 657 | Failed: no append over gRPC succeeded, so that had no evidence |
| 12 to 14 * | 17,043 | 16,094 | 37,221 | 650 | Failed: a lease expired |
| 12 to 14 * | 28,796 | 25,147 | 50,135 | 644 | Failed: three held reads were refused, and two silent owners' holds lasted 48 and 49 s |
| 12 to 14 * | 20,680 | 18,461 | 41,352 | 642 | Failed: a lease expired |

No run lost an acknowledged write or returned a wrong answer. The power losses broke no promise that the harness checks.

| Report | Cause | Change |
|---|---|---|
| The first refused read | [A distant client's estimate ran ahead](bugs/distant-estimate-runs-ahead.md) | Fixed in the client |
| The three refused reads | With the clocks behind the timeline, an outage leaves `estimate_timestamp` ahead by its length. A source that is written at the estimate then needs its history version | None |
| The expired leases | Partitions of 7.1 and 7.6 s cut the owner off from the authority, and a 10 s lease is renewed every 2 s. Neither ended early. In the first run the owner is inferred | None. The check assumes that no owner is cut off for that long |
| The holds of 48 and 49 s | Two reboots of all nodes stopped the store for 36 s of that time | The limit was 45 s. It is now 30 s, without the intervals of over 2 s in which nothing committed |
| The workload that did not resume | Its timeout was 200 ms, and commits took longer on the saturated cores | It has the default timeout after healing |
| No append over gRPC | Only an elected owner appended | Owners of plain leases append too |
| Refused reads at the start of the control run | A source's since preceded the cluster's creation, where a read needs the history version | The load starts 6 s after `init` |
| Two planted violations were not reported | In that history, the corrupted events were still consistent | The corruptions now choose events that must conflict |

## Not checked

- Scale, speed, and every bound on a stall or a lock. A run requires only that everything resumes after healing.
- Damaged, full or stalled disks; forced recovery; rolling upgrades and earlier formats; import and export.
- Size limits, storage quotas, overload, usage figures, status and monitoring.
- The rotation and revocation of credentials, and the roles' rules beyond the nine calls.
- S3, a backup's `--retention` and `--max-hold`, sources in a point-in-time restore, and the expiry of savepoints and idempotency keys.
- Failed views and cascading drops; the replicator's catalog changes and refusals; streamed requests over HTTP; catalog and membership watches through a session.
- That rows are erased when `tenant drop --wait` returns. The nodes' files are searched only after healing.
- On separate machines: the replicator, clock steps, changes of membership, read replicas, the search for erased rows, and torn sectors, which that power loss does not produce.

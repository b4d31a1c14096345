# What a forced recovery and a restore may assume

## The lost timestamps

**Problem.** While one node was down, the others' clocks stepped an hour forward and back. After `recover quorum`, a commit was 3,523 s below an
acknowledged one. With correct clocks, 12 restarts of all nodes put the timeline about 120 s ahead, and a prompt restore committed about 60 s too low.

| Option | Verdict |
|---|---|
| Assume the clocks, and offer `--min-timestamp`, as 0.5.0 did | The default gives a wrong answer |
| Ask only if the survivor was down | A survivor that ran cannot tell a dead majority from one that was cut off from it and went on |
| Follow no clock step while a replica is silent | After an outage, a step looks like elapsed time, so the timeline would stay behind the clocks until the last node returned. It still assumes the clocks at the recovery. Not built |
| **Require `--trust-clocks` or `--min-timestamp` whenever the authority is rebuilt** | Chosen. A recovery of partitions or of the catalog alone asks nothing, since the timeline has survived |

Restarts need no question, because their lead can be bounded. A jump to more than 45 s ahead already waited 11 s while a replica was silent. It now
always does, so restarts add at most 56 s, which is below the 60 s that a recovery and a restore skip. The cost is that stall, also after a restart of
a cluster whose clocks were set back, or within about three minutes of a recovery or of `init --from-backup`.

`init --from-backup` does not ask. It makes another cluster, whose id old clients refuse, and its floor has the lead that the backup recorded. A clock
step after the backup that was then undone still needs its `--min-timestamp`.

## A restore beside live tables

A live `TENANT/_imports` gets the saved rows that it lacks. Refusing instead would fail every restore of 0.4.0's progress into a tenant with other imports.

A key's row does not say which tables its commit wrote. So a restore refuses a live `TENANT/_idempotency` that the backup lacks only if it returns all
tables of the tenant to the backup. If one stays, dropping the keys would apply that table's repeated commits twice.

## Which cluster the seeds mean

A client used the only cluster that answered, and so committed to one that had reused a single address. The first fix required a strict majority, which
broke `replace_every_node_under_load`: its list has three removed nodes and their three replacements. Half now suffice if they are at least two and
nothing else answers, so one reused address never decides.

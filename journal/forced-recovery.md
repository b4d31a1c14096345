# What a forced recovery and a restore may assume

## What is refused

**Problem.** Release 0.5.0 refused only the tables for which it had evidence of a loss. It had four rules for that: unconfirmed writes, a copy older than
the catalog's arrival, the latest write to any moved table, and shared commits. Each of the first three was added for a bug, and four cases were left: a
refused append and refused metadata were served, a source's upper fell unreported, and an intact partition served a frozen copy with half a transaction.
The evidence is the weak point, because the disaster destroys it.

| Option | Verdict |
|---|---|
| Extend the four rules to sources, metadata and intact partitions | An acknowledged write that only the lost disks had leaves no evidence at all, so its collection would still be served unnamed |
| Skip the refusal if the survivor was current | It cannot know: the other two were a quorum without it |
| Name the collections, and serve them | A client that restarts before the operator has read the list acts on lost state |
| Refuse everything in the cluster | One lost partition would stop the tenants of all others |
| **Refuse every collection of a rebuilt partition, every frozen copy, and the tables of shared commits** | Chosen. The first two need no evidence, and the third has its evidence on intact disks |

Each partition marks its frozen copies when it records a loss, which precedes any adoption by the catalog. That needs no new stored field or
catalog message. It also refuses a collection that was in a harmless move at that instant. A rebuilt partition marks its collections when it resumes,
not when it is forced, so that it includes those that the catalog made it create again.

A refusal covers whatever reveals state: reads at any time, descriptions, preconditions, metadata versions and write handles. Blind writes reveal none, so
they go on. Views are refused like any source, since their uppers fall too.

**Cost.** Every recovery of a partition needs `recover accept`. Until then, a call that describes many collections fails if one is refused, as the
console's list of frontiers does. The three old rules remain, in `losses/version_3.rs`, only so that 0.5.0's log entries replay.

**Model.** `forced_recovery` finds a counterexample of at most four steps without each part. Its first property was too strong: a table that moves after
a shared commit, and then loses every later copy, lacks its part of a commit that no rebuilt partition took part in. That table is refused or dropped, but
its partner is exact and is served. Naming the partner would need a record of commits by table, where there is one by partition.

**Simulator.** Its recoveries rebuild every partition, so they refuse everything. It checks that, and then accepts the tables without a shared commit
and compares those. A frozen copy in an intact partition has a unit test.

**A read replica as the survivor.** `recover quorum` takes the longest intact log, which can be a read replica's. A review suspected that, and it is right as it is: a read replica
logs the same entries as a voter, so preferring a voter would lose more. `rebuild_the_voters_from_a_read_replica` forces one with and without a remaining voter, also after the catalog
has withdrawn it, and the group returns to its placed voters with every entry.

## The lost timestamps

**Problem.** While one node was down, the others' clocks stepped an hour forward and back. After `recover quorum`, a commit was 3,523 s below an
acknowledged one. With correct clocks, 12 restarts of all nodes put the timeline about 120 s ahead, and a prompt restore committed about 60 s too low.

| Option | Verdict |
|---|---|
| Assume the clocks, and offer `--min-timestamp`, as 0.5.0 did | The default gives a wrong answer |
| Ask only if the survivor was down | A survivor that ran cannot tell a dead majority from one that was cut off from it and went on |
| Follow no clock step while a replica is silent | After an outage, a step looks like elapsed time, so the timeline would stay behind the clocks until the last node returned. It still assumes the clocks at the recovery. Not built |
| **Require `--trust-clocks` or `--min-timestamp` whenever the authority is rebuilt** | Chosen. A recovery of partitions or of the catalog alone asks nothing, since the timeline has survived |

Restarts need no question, because they [add no lead](initial-timestamp.md).

`init --from-backup` asks only when it has evidence: a clock that is before the backup's leaves the time since the backup unknown, so it then requires
`--min-timestamp`. **A step that began after the backup and was undone remains open,** with the expected failure `commit_on_other_machines_above_a_clock_step_that_followed_the_backup`.
The backup and the clocks are the same with and without such a step, so no rule on them can refuse one case alone.

| Option | Verdict |
|---|---|
| Always require `--trust-clocks` or `--min-timestamp`, also in a restore into a plain `init` | The only sound one. It breaks every restore procedure written for 0.5.0, at the moment of a disaster, so it was not made the default |
| Ask only on a terminal | Scripts keep the wrong answer |
| A larger margin | No margin bounds a step, and every successor would lead its clocks by it |
| A history version on every read of a table at a timestamp | Refuses the repeated reads, but a later commit is still below an acknowledged one |

## A restore beside live tables

A live `TENANT/_imports` gets the saved rows that it lacks. Refusing instead would fail every restore of 0.4.0's progress into a tenant with other imports.

A key's row does not say which tables its commit wrote. So a restore refuses a live `TENANT/_idempotency` that the backup lacks only if it returns all
tables of the tenant to the backup. If one stays, dropping the keys would apply that table's repeated commits twice, and keeping them made a repeat on a restored
table a duplicate without its rows. So the restore marks each committed key before it publishes, and sessions refuse a marked key. The mark is in the row, so later
backups keep it. Comparing a table's creation with the commit timestamp would refuse fewer keys, but a later restore of both erases that evidence.
A key whose commit wrote another tenant's table is not marked by that tenant's restore.

## Which cluster the seeds mean

A client used the only cluster that answered, and so committed to one that had reused a single address. The first fix required a strict majority, which
broke `replace_every_node_under_load`: its list has three removed nodes and their three replacements. Half now suffice if they are at least two and
nothing else answers, so one reused address never decides.

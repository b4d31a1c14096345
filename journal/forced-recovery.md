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

**Model.** `forced_recovery` finds a counterexample without each part. Release 0.6.0 checked its atomicity only without moves: a table that moves after
a shared commit, and then loses every later copy, lacks its part of a commit that no rebuilt partition took part in. `bugs/partner-of-lost-table-is-unnamed.md` has the rule for that.

**Simulator.** The profile `recovery` rebuilds every partition, so it refuses everything, and hid every bug of the tables on intact disks. `partial-recovery` has nine nodes,
rebuilds one cell and perhaps the catalog, and gives each intact table a single transaction, since any second one would get it named. Four planted bugs check it.

**What was unfinished.** Evidence on intact disks covered only finished commits. Whatever an intact partition has begun with the rebuilt one may have been finished
there and shown to clients: a move, a transaction or a swap. So recording a loss refuses the collections of all three, in `losses/unfinished.rs`.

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

The question first asked whether clocks had been set back, and for the latest time that they had shown. Neither was sufficient: `bugs/recover-question-misses-lead.md`.

Release 0.6.0's `init --from-backup` asked only if its clock was before the backup's. The backup and the clocks are the same with and without a step that
began after the backup and was undone, so no rule on them can refuse one case alone.

| Option | Verdict |
|---|---|
| Always require `--trust-clocks` or `--min-timestamp` | Sound, but it fails a restore on the same machines, whose markers have the answer |
| **Require them unless the markers of a majority of the old timeline's replicas are present** | Chosen. A restore script for new machines needs one more flag |
| Require them in a restore into a plain `init` too | That cluster already runs, so no answer can raise its past timestamps, and most such restores are copies that replace nothing |
| Ask only on a terminal | Scripts keep the wrong answer |
| A larger margin | No margin bounds a step, and every successor would lead its clocks by it |
| A history version on every read of a table at a timestamp | Refuses the repeated reads, but a later commit is still below an acknowledged one |

## What no recovery can know

Take two runs. In the first, two voters acknowledge a write that the third has not received, and both then reboot from images taken just before it.
In the second, both lose power at the time of those images, and the write is never sent. Every disk, marker and clock is equal afterwards, and the second run is a
tolerated fault, after which the group must serve. So it serves in the first too, without the write. One wiped disk beside one such image, a disk that reports a false sync, a machine
that returns with its memory and a vouch for an image each have such a twin. Only a record outside the group could tell them apart, and that is one more voter.

Whatever leaves a difference is used: a marker that outlives the disk, a third voter with the entry, and a node or a partition that has seen a later catalog.

Likewise, a survivor has the same log whether or not the lost majority acknowledged more, or replaced its last entries. No recovery can return those writes or tell
which of its own were refused, so it names the collections, and the operator compares them with the clients' records. A recovery under release 0.4.0 or earlier recorded
neither its interval nor the partitions of a commit, so no upgrade can find a transaction that it split.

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

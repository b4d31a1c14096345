# Contradictions in the manual, and promises that became weaker

## Problem

A list of all promises of release 0.6.0 found statements that contradicted each other, and promises that were weaker than in 0.4.0. Each was
compared with release 0.7.0. The stronger statement wins where it can be made true. Where a bug keeps it false, it stays, and the README has a known issue.
It is narrowed only where it was never meant to cover the case, as for a fault beyond the tolerated ones.

## Contradictions

*True* means that the product now does what the stronger statement says, *text* that a statement was stale or imprecise, and *open* that a bug remains.

| One statement | The other | Settled | How |
|---|---|---|---|
| An acknowledged transaction is never lost or partial | Two rolled-back disks lose it silently, and an operator can accept a partial one | Text | The README names the faults under which it holds. Both cases need two of three disks to fail, which no quorum of three can mask. A forced recovery now names every table that it may have damaged |
| Timestamps move forward whatever the clocks do, also across a restore | They can repeat in a new cluster, and a source's upper can fall | Open | True in one cluster, outside a forced recovery. `init --from-backup` now refuses to start without evidence or a bound. Plain `init` after clocks that were ahead is a known issue |
| A new cluster on the same machines starts above the old one in any case | Not after a reboot | Text, and that known issue | The bound is on a memory file system, and the page now says so |
| Every timestamp up to a continuous backup's last upper can be restored | Some intervals cannot, and swaps caused one that no page listed | True | A swap leaves no gap, and every other gap is printed with the next upper, before anything claims it |
| The replicator commits one transaction for each of PostgreSQL's | It showed states that PostgreSQL never had | True, with one known issue | It checks the catalog before it commits. A partition that lives only between two checks is missed |
| A drop erases a tenant's rows from every live disk | Late writes were logged, and other tenants' views kept copies | True, with one known issue | A late write is refused before it is logged. The drop is a `conflict` while another tenant's view reads the tenant or ever has, unless it is forced. A restore [forgets the former readers](bugs/restore-forgets-former-readers.md) |
| Tenants are never removed | A drop removes them | Text | Stale |
| `stored_bytes` is a tenant's size, for billing | It was an upper bound without a quota | Open | It is the live size for every tenant, or `null` while unknown. But steady writes keep [up to 1/16 of garbage](bugs/steady-writes-keep-garbage-in-size.md) in it, a known issue |
| The store works at its peak whatever is offered | On one core, goodput falls to a half or a quarter | Open | A known issue |
| A slow minority stalls its collections for one election | Stalls of 2 to 10 s were measured | Open | Known issues: narrow links, a starved node and the loss of a zone under load |
| For a paused client, only the collections that it holds wait | Its locks block writers for 4.75 s | Text | The first was about compaction. It now names the locks, which a paused owner must keep for some time to be of use |
| A silent owner's holds go within 30 s | A session's caller has 20 s, and 20 s more if the session then dies | Open | A known issue, with `test_release_hold_of_silent_caller_whose_session_dies`. The store knows only the session's lease. Each interval is itself promised, so a fix needs a deadline for each hold set |
| `GetOutcome` is final | It can become `compacted`, or the opposite after a recovery | Text | A refusal is no other answer. The opposite needs an expired key, or an operator who accepts the loss of the key's partition |
| In Python, every error but `IndeterminateError` means no commit | The repeat of a committed transaction can be `compacted` | Text | After an unanswered attempt the client asks for the outcome, and raises `IndeterminateError` if that is refused. The other case is an earlier transaction with the caller's own key |
| Python retries `overloaded` until its timeout | A transaction above 1 MiB failed sooner | True up to 16 MiB | The client keeps that much to repeat it. A larger one would need unbounded memory |
| The command's drop of a view's input is a `conflict` | With a tenant's credential it is forced | True for the tenant's own views, and open | That credential cannot read the definitions, so its drop is a `conflict` beside any view of the tenant. Another tenant's view is a known issue, with `test_refuse_drop_of_view_input_with_credential_of_tenant` |
| `monitor` sees no rows, and `worker:C` writes no other cluster's views | The first read quoted keys, and the second wrote views without a record | True | `monitor` reads only the services' own tables, and a view's cause quotes no key. `worker:C` writes a source only if its record names `C` |
| Every connection has mutual TLS or is on loopback | The replicator and the export of spans had neither | True, and text | The replicator refuses another host. The sentence is about Jovial's own ports. S3 and a collector get TLS unless the operator writes `http://`, which the example no longer does |
| A table needs no history version, and a granted hold is readable | Not before a swap, and a session refused a source's held times after its drop | True, and text | Both are read with the history version, which the second caveat denied (`test_read_held_time_after_drop_of_source_only_with_its_history_version`). Without it, the name would have two answers |
| A read by name uses the collection that had the name then, and the version of several is their exclusive or | A new name serves earlier times, and a rename changes that version | Text | No other collection had the new name, so its times have one answer. A plain exclusive or would not notice a swap, so the definition now has the name's version |
| A savepoint's since is never compacted | A get is `compacted` at 0, and after a forced recovery | Text | Compaction never passes it. Those times were never written, or were lost, and the field's comment says so |
| A release freezes its schemas, and any process can go back | Version 6 was not frozen, and the roll was measured between development builds | True | It is frozen, and CI rolls between 0.6.0 and the current build. The measurement says which builds it had |
| Any one live node in `--store` is enough | Most addresses must count for the cluster | Text | One is enough with advertised addresses or `--cluster-id`. Otherwise it may be another cluster's |
| `--memory-limit` is the node's resident memory | Some uses have no budget, or are "outside the limit" | Text, and true | Those are outside the engine's share, and the node measures them with the rest. [Tiny rows](bugs/tiny-rows-exceed-memory-limit.md) now count with their index |
| A tenant over its quota can always retract, delete and truncate | Some of those are refused | Open | A delete that must cancel a negative count is a known issue. The allowance bounds only retractions of absent rows, which add data |
| A view that does not fit fails alone | Buffers aborted its worker | True | Input pages have a budget, and a fragmented heap restarts one view |
| Drop `_idempotency` before a tenant's restore | Never drop it | True | A restore keeps it, and both pages say so |
| No benchmark run had a violation | One row's verdict was not recorded | Text | The claim now leaves out that row |
| The data plane is one thread | Four more apply entries | Text | Stale |
| There is no single server | All writes stop if the authority has no quorum | Text | The authority is a group of 3 or 5 that no commit's data passes through, and no one process is needed. Fencing is impossible without some quorum |
| A session evicts slow listens and its oldest connection | It refuses new work, and ends only what is unread for 20 s | Text | Stale |
| The latest runs after a burst | The page on performance had only earlier ones | Text | It has both |

## Promises that are weaker than in 0.4.0

| Weakening | Restored | What users gain, or what remains |
|---|---|---|
| A blind write waits for a plan's locks, and can time out | No | A read-then-write on hot keys is not starved. The write still never conflicts |
| Locks last up to 60 s, and a paused owner's 4.75 s, where a turn had 250 ms | No | A plan of up to a minute finishes. A short plan still takes short locks |
| A forced recovery can lower a since or a source's upper | No | The lost disks had those values. The collection is refused until an operator accepts that |
| Wrong clocks on a minority can put timestamps 1 s ahead | No | Nothing that was measured. Order and leases do not depend on it |
| Commits wait 11 s after most timeline replicas reboot | No | The timeline no longer jumps 11 s ahead of the clocks at each restart. A real reboot usually takes longer |
| A frontier change without a commit can take 400 ms, and an empty append wait 100 ms, instead of 50 | For appends, unless the node is short of CPU time | The 400 ms apply only to hundreds of subscribers on a node, whose frames would delay commits. A commit is pushed at once |
| An idle collection in a large partition does not advance its since every second | No | With other changes, the commit p99 at 1.5 million collections fell from 106 to 7.5 ms. Such a since frees no space |
| A pause of the authority's leader does not count toward the 30 s of a release | No | A starved node no longer ends healthy leases |
| History versions have no order, and more reads need one | No | An offset or a future time is never answered from another source or cluster |
| A listen buffers up to four pages for each partition, instead of two | No | Nothing by itself. It is brief, and a worker's listens now share a budget |
| Ids can repeat after 10,000,000 that a survivor missed, and plain `init` starts epochs at 1 | Partly | A recovery also skips the ids that its machine has seen. The rest has no evidence to go by. `init --from-backup` and `--min-timestamp` raise the epochs |
| For a second, a follower may serve what another client has seen deleted | No | Any replica serves reads, which saves half a round trip between zones. The answer is exact |
| A move is abandoned if writes outrun it, or a voter missed the previous one | No | It ends with a reason, instead of copying for ever. The origin's kept copy survives a forced recovery of the destination |
| A failed node also stalls the tables that it was a witness for, and stalls of 5 to 7 s were admitted | No | A commit between zones takes one round trip. The long stalls are known issues |
| One reachable node is not enough if the addresses are aliases or stale | No | A reused address cannot lead a client into another cluster. `--cluster-id` restores it |
| A stale disk needed an operator just after a voter's removal, or beside another voter's reboot | The first | A reboot can hide a rollback, so the wait prevents a loss |
| A damaged replica is not rebuilt from a peer that is far behind, if the third has lost its disk | Unless that peer has missed a write in the damaged block | Nothing. The rest is a known issue, and takes two faults |
| A slow follower lags without bound, and a transfer starts again if its receiver restarts | No | Writes never wait for a replica that the quorum does not need. The second gains only simplicity |
| After `recover quorum`, collections are refused until accepted, and a recent one can be lost | No | No read silently lacks acknowledged writes. What only the lost disks had was never recoverable |
| Metadata versions change in another cluster or under another name | No | A version from the old history cannot pass a compare-and-set |
| A restored cluster starts 5 s above the clock instead of 60, and could repeat timestamps | Yes | `init --from-backup` demands a marker, a bound or the operator's word, which the margin only guessed at |
| A repeat of a keyed commit or an import can be `compacted` | No | Before, it was applied twice, or reported as done without its rows |
| Old backups restore "all that they contain" instead of opening whole | Never lost | Every release's backups restore. The words only note that old ones lack later fields |
| A view can fail for its worker's memory or its tenant's quota | No | It fails alone with a cause, instead of ending its worker or filling the disks |
| A worker's failure could lose timestamps beside two gaps, its stall includes the rebuild, and SIGTERM no longer moves views at once | The first, up to 16 pending gaps | The rebuild always took that time. A drain moves views without a stall |
| Changes by key take up to 48 MiB of a session, and a Python hold ends with its last reference | No | Upserts are new, and plain writes still stream. A forgotten hold no longer stops compaction for ever |
| `commit --concurrency` has no effect, and several lines can be in doubt | No | Lines commit in order without waiting for each other. `--stream` resumes exactly |
| Services write more `system` tables, `monitor` sees the status, and a relay's credential reaches the probes | No | Replicas of views, and monitoring and probes without an operator's credential |
| A session's peak of 840 MiB was measured only for 0.4.0 | No | Nothing. The peak has not been measured again, so the manual gives a size that covers the sum of the budgets |
| Excess requests wait for a part of their timeout, instead of being refused at once | No | A burst is carried instead of failing. A refusal still has no effect, and a stalled partition takes at most half of a client's window |
| Retractions over a quota have an allowance, and some deletes are refused | No | Retractions of absent rows cannot fill the disks. The refused deletes are a known issue |
| Metrics have labels for tenants and collections | No | A noisy tenant shows. A scrape has at most 440 such series |

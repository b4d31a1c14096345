# Holds, listens and frontiers in the client

## Cancelled and timed-out hold changes

An acquire with an unknown outcome may arrive after the release that cleans up for it, and the hold
would then last as long as the lease. A delayed downgrade can likewise raise a hold that was removed
and added again lower.

A new hold id for each `add` would fix the second case only, and a controller that adds 1,000 views
would send 1,000 requests per partition for each downgrade. Instead a set sends one batch at a time,
and after a batch with an unknown outcome, the next acquire or release waits until the lease's
watermark has passed it. The partition then ignores the delayed send. Nothing waits unless something
was cancelled or timed out.

## A listen over several partitions

An update at `t` can be delivered only when every partition is complete below `t`. With one long poll
per partition, that takes the idle partitions' poll interval, 250 ms.

The first design on paper read the others at the highest blocked timestamp. That is right for tables,
which close on demand. It is wrong for a source that is catching up: its own earlier updates and its
progress would wait until it reached that timestamp. So a partition with sources alternates between
waiting for the lowest blocked timestamp and taking whatever is readable.

From the start of a commit to its delivery, the median is 1.1 ms on one partition and 2.3 ms on two.

## The shared table upper

A frame has one upper for all tables of a partition, so applying it is O(1). The danger is applying it
to a table that the frame does not cover: one that was just added, or that moved away and back. Each
addition therefore starts a new generation of the partition's subscription, and frames of older ones
are ignored. The O(n) step, copying the shared upper into each table, happens only then.

## Time per call

`cargo bench -p jovial --bench client_calls`: three nodes and one client on a shared machine with 32
vCPUs. Medians in ms of two runs, at load averages of 76 and 99.

| Call | Small | Large |
|---|---|---|
| Create collections | 1: 2.4, 1.8 | 15,000: 84, 256 |
| Commit | 1 row: 1.3, 0.9 | 256 MiB: 2,059, 2,607 |
| Read | 20 keys: 0.5, 0.3 | 256 MiB: 562, 610 |
| Holds | Take and release 1: 2.1, 2.1 | Take 15,000: 6.8, 10.2 |
| Frontier watch | Commit to upper: 1.4, 0.9 | Subscribe to 15,000: 11, 17 |
| `jovial commit` | 1 line: 15, 25 | 1 line of 262,144 rows: 1,113, 1,175 |
| `jovial read --json` | 1 row: 9, 13 | 262,144 rows: 474, 425 |

One single-threaded client made 100,000 commits in 1.5 to 2.4 s, at 12 microseconds of its own CPU
each. That profile is flat: copying is 10% and allocation about 15%, so it was left alone.

The worst gap was `jovial read` as a table, at 3.8 times its JSON form: 1,778 ms for 262,144 rows.
Replacing `comfy-table` with `tabwriter` gave 1,068 ms, and 53 ms instead of 82 for a list of 15,000
collections (one run of each, the two above).

`jovial commit` parses a line as it arrives instead of reading it whole. A line of 420 MB peaked at
72 MiB of resident memory.

## Progress of a listen

In 0.3.0 the first batches of a snapshot at `t` had the upper `t`. A consumer that resumed after `t - 1`
lost the snapshot, 20,000 rows of 20,000, without an error. A batch could also raise the upper to `t` and
carry the first rows of `t`. The session split such a batch; the command line did not, and no resumption
from its `upper` line was exact.

| Option | Result |
|---|---|
| One batch per timestamp | A listener needs as much memory as the largest snapshot |
| An optional upper | Exact, but it breaks every program that listens |
| The upper stays as it was within a timestamp, and is the minimum within a snapshot | Chosen. `get_progress` gives the optional form, and the old recipe is refused as compacted |

One case of the old recipe remains: a source whose since is 0 and whose large snapshot has rows at timestamp 0.
`After(0)` is a valid request there, so only `resume_at` tells the two apart.

## A dropped collection is not current

A read on several partitions picks a timestamp and sends `At`, which a held, dropped collection still answers.
For `Freshest` the descriptions that pick the timestamp say whether it is dropped. For `Latest` a table needs
nothing, because its upper stopped at the drop, and its partition refuses reads and holds above that. A source's
upper can be ahead of the timeline, so a latest read describes its sources while it fetches the first pages. A flag
in the read request would save that request, but a deposed leader would not know of the drop.

## Slow plans

A plan is synchronous, so on a runtime with one thread no task can take a hold while it runs. Holding before
every plan would add two log entries to each read-then-write. Instead a task holds the read timestamp once a plan
has run for 200 to 400 ms, and a slow plan that conflicts is repeated under a hold. A fast plan costs one spawned task.

The commit once had only what the plan left of the timeout, and reported `Indeterminate` on a healthy store.
Subtracting the plan's time from the clock was rejected: a slow plan that always conflicts would repeat thousands
of times. Each commit now has a timeout of its own.

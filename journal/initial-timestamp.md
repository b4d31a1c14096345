# The first timestamp of a cluster that replaces another

## Problem

A plain `init` starts at the clocks, and blank nodes have no evidence of a predecessor. So a cluster repeats timestamps if the one that it replaces was ahead of the clocks.
With correct clocks, three things put a timeline ahead: each crash of all nodes by about 10 s, up to 56 s, and `init --from-backup` and a forced recovery by 60 s or more.
The lead fell by 0.1 s per second while the cluster ran.

## Decision: no event adds a lead

Each of those jumps now waits until the clocks have reached its target, or for as long as the jump can be. The second bound keeps a cluster whose clocks were set back from waiting for them.
The jumps also became smaller, so that the usual waits are short.

| Event | Jump before | Now | Wait |
|---|---|---|---|
| A process restarts | To the ceiling, 11 s ahead | To the bound in its timestamp marker, at most 250 ms above its last value | 250 ms from its start, which an election mostly covers |
| Most replicas lose their markers | The same | To the ceiling | What remains of 11 s after the crash. A real reboot usually takes longer |
| `recover quorum` rebuilds the authority | 60 s | 12 s, which covers the lost ceiling and lease expiries | 12 s |
| `init --from-backup` | 60 s | 5 s, for a difference of clocks | 5 s |
| Plain `init` | None | None | 1 s, for a difference of clocks |

The two margins of 60 s existed only to cover the 56 s of restarts. They remain for a cluster that is not finalized at version 6, and for a backup of release 0.5.0 or earlier.

**When the marker may be trusted.** It must cover every value that any earlier process of the node reported. Three rules give that, and the model fails without each:

1. The bound is written before the outputs that carry the value.
2. The marker names the identity of the log, which is drawn again whenever the sync marker does not vouch for it. A disk that moved to another machine and back, a reboot and a copied marker therefore all fall back on the ceiling.
3. That identity is written only once the replica has no estimate. Otherwise a reboot followed by a crash would forget the values from before the reboot.

A node that `init` has just reached has served no timeline, so it starts exact however late it is.

**The cost.** A replica that starts without a marker has only an estimate for 11 s. If the others lose their majority in that time, commits wait for the rest of it, where they
used to jump after 0.3 s. That takes two faults in 11 s, and `node safe-to-stop` prevents the planned case. A change of generation after each reboot would end the estimate sooner,
at the price of a short stall after every reboot. It was not built. The other cost is tolerance: a restore and a recovery allow for 4 to 5 s between the old clocks and the new ones, as they did
after a crash loop, and no longer for 60 s otherwise.

**Verification.** The simulator keeps a marker on each node, and fails if a published timestamp is 0.5 s ahead in a run without faults of clocks.
`gain_no_lead_from_crashes_reboots_or_a_forced_recovery` bounds each lead and each wait, and `tests/initial_timestamp.rs` replaces real clusters.

## Measurement

Three local nodes on 12 quiet cores, with their data in memory. All were killed and restarted three times in a row, in each of three alternated runs. The new side was a development build.

| | `init` | Restart to first commit | Lead after each restart |
|---|---|---|---|
| Before | 0.54, 0.55, 0.54 s | 0.39 to 0.42 s | 10.6, 21.1, 31.7 s |
| After | 1.55, 1.55, 1.55 s | 0.31 to 0.35 s | 0 s |

**Wrong guess.** The recovery first waited 12 s from each leader's election. Leadership moves while the group regrows, so the wait began again, and on a busy machine outlasted the command's 30 s.
A leader now stops waiting once its clock has reached the raised ceiling.

## What remains: clocks that were ahead

If most clocks were an hour ahead for a moment, the timeline stays about an hour ahead. A successor on other machines has the same disks, clocks and backup whether that happened or not.
So no rule on its inputs is right in both cases, unless it asks every user or delays every cluster without bound. Nor can the old cluster decline to follow: after an outage, a step looks like elapsed time.

On the same machines, `init` starts above the markers, which is exact for any lead if it lists a node that ran until the end, and whose machine has not rebooted.
Elsewhere [`init --from-backup` asks](forced-recovery.md#the-lost-timestamps). A plain `init` states that the cluster replaces none, and has `--min-timestamp` if it does.
The expected failure is `commit_on_other_machines_above_clocks_that_were_ahead`.

## Rejected options

| Option | Why not |
|---|---|
| Start 60 s ahead | Every new cluster leads its clocks for 10 minutes, and then a crash of all nodes stalls commits for 11 s: 11.4, 11.3 and 11.9 s were measured, against 0.9, 0.9 and 0.7 s. Its own successor needs 120 s |
| Wait 60 s in `init` | The first command that a user runs takes a minute |
| Wait before every jump to the ceiling, without the marker | Every crash of all processes stalls commits for 11 s. This was first taken for the price of having no lead, since the marker was seen only as a hint for `init` |
| Shrink the ceiling's margin | It is a lease duration plus 1 s, so that commits survive an outage of the authority |
| Require `--trust-clocks` or `--min-timestamp` in every `init` | It breaks every script, and asks a first user about a cluster that never existed |
| Send the cluster's id with every timestamp | A stored plain timestamp would have to be refused, and a later commit would still be below an acknowledged one |

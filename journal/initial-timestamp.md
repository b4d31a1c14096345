# The first timestamp of a cluster that replaces another

## Problem

A plain `init` starts at the clocks. Each crash of all nodes puts a timeline about 10 s further ahead of them, up to 56 s, and `init --from-backup`
and a forced recovery put it 60 s ahead or more. The lead falls by 0.1 s per second while the cluster runs, and by 1 s per second once it has stopped.
A cluster that replaces such a one within its lead repeats timestamps. The nodes are blank, so `init` has no evidence of a predecessor.

The same happens after `init --from-backup` if the old clocks stepped forward and back after the backup.

## Decision

Each timeline replica writes a bound on its value beside the sync marker, before it reports that value, and `init` starts above the bounds that its
nodes have. That is exact for any lead and any clock error, if a majority of the old replicas' machines is reused without a reboot. It costs four writes
of 8 bytes to a memory file system per second. The bound is the value plus 250 ms. The ceiling would have put every successor up to 11 s ahead.

**On other machines it stays open.** There a successor has the same inputs as a first cluster, so it can only wait, start ahead or ask, and each of those
costs every user (see the options). `--min-timestamp` is the remedy, and `start_a_plain_init_above_a_timeline_that_was_ahead_of_the_clocks` is the expected failure.
Making `init --from-backup` require `--trust-clocks` was rejected too: it would fail existing restore scripts during a disaster, and a restore
also works after a plain `init`, which cannot ask.

## Measurement

Three local nodes, a development build, a loaded machine, one run. All nodes were killed and restarted three times in a row.

| Start | Lead after `init` | Restart to first commit | Lead after each restart |
|---|---|---|---|
| At the clocks | 0 s | 0.9, 0.9, 0.7 s | 10, 20, 30 s |
| `--min-timestamp` 60 s ahead | 59 s | 11.4, 11.3, 11.9 s | 58, 58, 57 s |

## Options

If no cluster leads by more than L, a new one must start L ahead or wait for L. One that starts L ahead has no lead left for a crash, so it must wait then.

| Option | Cost |
|---|---|
| Start 60 s ahead | One line. Every new cluster leads its clocks for 10 minutes. For over 4 minutes, a crash of all nodes stalls commits for 11 s, above the default timeout. A source that is stamped by its writer's clock delays `Latest` reads by the lead |
| Wait 60 s in `init` | No later cost, but the first command that a user runs takes a minute. `up`, `demo` and tests would need a way to skip it |
| Let no crash create a lead: `MAX_UNSEEN_LEAD` of 0 | Every crash of all nodes stalls commits for 11 s instead of 1 s. It covers neither the 60 s of a restore or a recovery, nor a predecessor of an earlier release |
| Also shrink the ceiling's margin | The stall and the skip of a restore shrink with it. But the margin is a lease duration plus 1 s, so that commits survive an outage of the authority. Earlier releases remain uncovered |
| Require a flag that says whether a cluster is replaced | Exact, as in `recover quorum`, but it breaks every script that runs `init` |
| Record a bound in `--marker-dir` (chosen) | Free for new clusters, and covers wiped data directories on the same machines. A reboot or new machines lose it, so it narrows the bug and does not end it |
| Send the cluster's id with every timestamp | No cost in time. A stored plain timestamp would have to be refused, so reads of tables would change for all programs |

The wait is the only one that is sound for correct clocks and changes no interface. It could be shortened by the time for which every
node has been running blank, if those addresses were the predecessor's. A recovery that adds its 60 s to an existing lead exceeds any fixed bound, so that case needs `--min-timestamp` in any event.

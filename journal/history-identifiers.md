# History identifiers

## Problem

A gap refuses the times that a replaced history had answered for, but it ends at the present. A source can also answer at offsets and
ahead of the present. Release 0.5.0 let the first such answer go without a history version, and then tried to remember it: leaders tracked
reads ahead, partitions reported intervals, the catalog stored them by name, backups carried them, and restores marked successors. A disaster
loses exactly that record. Five wrong answers remained, one of them without any fault: a precondition passed on a table that had replaced a
source, because only reads checked the intervals. A cluster from plain `init` also answered for times before it existed, and repeated metadata versions.

The proof in `bugs/passed-time-shows-new-history.md` that no fix exists assumes that the first read is answered without a version.

## Decision

A source answers without its history version only from its `unversioned_since` to the present. Anywhere else the request must have the
version, and the partition compares it for equality. The store then needs no record of a replaced history.

- **The version** is a hash of the cluster's id, the collection's id and `version_floor`, from 1 to 2^53 - 1. The leader derives it, so it
  needs no stored field, no random number in the state machine and no upgrade step in the store. Every existing collection has one at once.
  Two histories collide with a probability of 2^-53.
- **A new cluster** starts each collection at the partition's first stamp on the timeline. A table gets that as its since. A source gets it as
  `unversioned_since`, and the first metadata version follows it. A restored source gets the time of its publication.
- **Later uses.** A point-in-time restore creates a collection, and a promoted standby is another cluster, so both get new versions unaided.
  A [rename or a swap](renames.md) keeps the version, and requires it for earlier times under a reused name.

The model `histories` has 479,783 states, and a counterexample of at most five steps for the removal of each of its 12 rules.

## Options

| Question | Option | Verdict |
|---|---|---|
| The identifier | Keep timestamps, and accept any higher one | One number serves any set of targets, but a version of one cluster passes in another |
| | Record each history's parent and fork point | An old version would stay valid below the fork. That is a record to keep and to lose again, to save one snapshot after a disaster |
| | Accept the versions of 0.5.0 for existing sources | Nearly all are 0, in every cluster. They are refused once instead |
| Several targets | One version for each | Exact, and what the wire and `history_versions` have. A resume point would have become a list |
| | Their exclusive or | Chosen for resume points, which keep their type. It costs one description at the start |
| What a Rust handle carries | Always the current version | A program that restarts, resolves a name and reads at a stored offset would get another history, which 0.5.0 refused |
| | The version in the name cache | One caller's hold would change another's read: `bugs/hold-of-other-caller-changes-read.md` |
| | Only what it has observed | Chosen. It takes the version at its first position off the timeline, so the handle of a view or of a source that follows the timeline survives a recovery |
| | Also what it has described | Built first. Programs describe a source on start-up, before they resume, so a stored offset was answered from a new history. A description includes the version, which its caller now passes |
| A read slightly ahead, without a version | Refuse it | Nodes' estimates of the present differ, and writers often lead by a second |
| | Wait, as for a table | Chosen, up to 5 s. The answer then belongs to the timeline |
| Times before the cluster | A gap in every new source | A listen from 0 would end at the gap, and a backfill would be unreadable |
| | The floors of `--from-backup` | Every new cluster would lead its clocks by 60 s, and start its ids at 10,000,000 |
| Tombstones of names | Delete them, and start every collection at its creation | A read of several tables would fail whenever one is newer than its timestamp, as `history-gaps.md` found. They stay: they concern past times, and losing them only refuses more |
| Holds and preconditions | The version in the logged request | It would grow every entry. The client compares it with the partition's description instead. Each read under a hold is checked again, and a later recovery fails a precondition by its gap |

## What it relies on

A caller that passes a version to read ahead of the present must keep it with the position. Without one, `Freshest` and a listen stop at the present:
`bugs/freshest-time-passes-in-successor.md`. A listen that resumes without a version on a source that this cluster has replaced is still refused, as in 0.5.0.

A handle that had observed a source first applied its version to every position, since a `Timestamp` does not say where it came from. So a stored
offset, given after a watch or a `Freshest` read of the successor through the same handle, was answered from the successor.

| Fix | Verdict |
|---|---|
| Vouch only for numbers that the handle has returned or passed through | Not exact: a successor passes through the stored offset too |
| Vouch if the handle created or wrote the source | Not exact: a program that restarts creates the missing source, and then resumes |
| A position type that includes the version, as Python's does | Exact, but it changes every Rust call that takes a time, and every program of 0.5.0 |
| Vouch only where the name has had no other history | Release 0.6.0. Not exact: a cluster from plain `init` knows no earlier one |
| Never vouch | Chosen. The version that a handle has observed still refuses a later history, but is never sent |

The library's own callers that continue from a frontier they have just received (upserts, views, backups) say so with `attach_history_versions`.

## Wrong guesses

- The intervals seemed to cover only answers in advance. They also covered past times: a closed source is backed up, dropped and replaced, its successor
  answers for a past time, and the restored copy has no gap there, since its upper is the last timestamp. So a restored source needs its version
  before its publication, and so does a source that a forced recovery finds ahead.
- The catalog's intervals could not be deleted outright. Whether a `MarkSuccessors` entry of 0.5.0 raises the catalog's version depends on them, so
  replicas would diverge. `catalog/v3.rs` replays such entries, and the first later entry empties its state.
- Starting writer generations at the cluster's creation broke tests that count from 1, for nothing: another cluster's lease cannot append.

## Costs

A first metadata version is a timestamp. Restored metadata gets a new version unless it returns to its own cluster and name. A caller by name needs a
version for offsets even if the source was never replaced. A handle's first read at a given time may take one description.

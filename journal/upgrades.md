# Upgrading from 0.1.0

## Problem

Release 0.2.0 changed client and peer messages, and added kinds of log entries. Several types of
`jovial-proto` are also stored, so a wire change can break a disk without any test noticing. The
archive in the `compatibility` test has one node, no view and no undecided transaction.

## Decisions

**Stop all, start all.** A rolling upgrade needs both encodings of every changed message, and a cluster
version that gates each new entry until all nodes can apply it. For a first release with one operator,
a measured outage of 0.6 to 3.6 s was the cheaper choice.

**The identity file's version stands for the directory.** Otherwise 0.1.0 would open an upgraded
directory, and panic at the first entry that it cannot decode.

**A node checks its peers before it upgrades.** The first plan raised the version at start-up. But the
likely mistake is a rolling restart, which Kubernetes does by default. It would have left one node that
can neither join the old ones nor go back. So a node that finds an old peer exits with its disk unchanged.

## The trial

`experiments/upgrade/run.py` runs 3 nodes with TLS, four writers of two-table transactions, a view, a
hold, a quota and a move on 0.1.0, and upgrades. It stops the old processes with SIGTERM, or with
SIGKILL so that the logs end in undecided transactions. It checks that no acknowledged commit is lost or
partial, that the view and a held timestamp read the same, that timestamps rise, that the old backup
restores, and that each mistake is refused. All five runs passed, at `d85a133` and `cae4a79`.

# The state of a view

## Problem

A view that cannot be computed extends a gap to the present, so that it releases its inputs. Every diagnosis looked at
the upper alone. A join with a row of 1.2 MB was therefore "current" in `explain`, "Healthy" in `status` and 0.5 s behind
in the console, while its reads were refused. Only the worker's log had the cause. The three also had separate logic, so
`explain` knew causes that the console did not.

A panic in a dataflow ended its thread. The worker saw a closed channel, took that for a transient error, and resumed at
the same timestamp. A retraction comes at a later timestamp, so it never helped.

## Options

None was measured: the choice follows from what each can express.

| Where the state is | For | Against |
|---|---|---|
| Derived from a gap at the upper | No write, and never outdated | No cause. A restored view has such a gap too |
| The metadata of the output | One description has everything | It belongs to the tenant, and has no room for several replicas |
| A cause in the gap's append | Atomic with the gap | A stored format changes, and a hydrating replica appends nothing |
| A table for each cluster, with a key for each worker (chosen) | One row for each replica. Workers never conflict | One more permission, and it can lag the gap |

The first option remains as a check on the last: a view that is recorded as current and ends in a gap is failed. A full
disk refuses the record but not the gap. Readers ignore the rows of leases that have ended, so the controller's removal of them
only saves space.

A downstream view's own error is that its input has a gap. The name of the first failed view is added when the
states are read, so it needs no write and crosses clusters.

## Panics

A panic becomes `invalid`, which takes the path of an exceeded limit: divide the batch, leave a gap from the timestamp that
fails alone, and recompute every 5 s. A gap is permanent and a panic may be transient, so the first one only resumes the view.
The restart delay cannot tell the first panic from a later one: it is reset after a run of 5 s, so a slow rebuild that ends in a panic would
always look like the first. The task instead remembers the time of the panic until it has computed past it.

`health` still describes the store, since scripts wait for `healthy` before they stop the next node. The headline and
the console's badge include the views.

# Trailing holds

## Problem

Every hold moves once a second, and a downgrade cost 0.5 µs for each hold and 20 µs for each request, against a roofline of
0.01 µs. With 30 million holds, commit p99 was 333 ms. [The first design of holds](holds.md) rejected relative encodings, because they need a known base.

## Design

The owner's library keeps the exact timestamp of every hold. Trailing is an encoding of its changes: a *declaration* of the lags on one
partition, and then *advances*, each with the frontier and the holds that are not at the frontier less their lag. An advance names its
declaration, and the partition ends a declaration at any change to the set's members, a freeze or the drop of a source.

| Option | Why not |
|---|---|
| The store stops a hold at its source's current upper | A paused owner's hold would move when the source resumes, and the owner could not know where it is |
| The frontier names a version of the owner's watch, and the store uses each upper as of that version | It gives exactly upper less lag, but needs a history of every source's uppers back to the slowest owner |
| Lags travel with a move | An exception that is sent to the origin would not stop the destination from raising the hold |
| The advance carries a digest of the partition's holds | Probabilistic, and a generation is as short |
| The frontier is the lowest source upper | Every table's hold would be up to an append interval further back, and compaction with it |
| Stateful exceptions, set by a mutation of their own | An advance would have to wait for that mutation on whichever partition has the collection |

So a lag counts from the owner's frontier, not from the collection's upper. In the benchmark, a trailing hold on a source is up to 1 s later
than an explicit one. The retention of 5 s is at least every lag.

The product's controller keeps explicit downgrades, because it holds each input at the upper of a view, with no fixed lag. Workers, listens
and sinks call `downgrade_all`, which now uses this encoding with lags of 0.

## Measurements

An eighth of `growth.toml` on 6 nodes of one core, for 10 s, on a heavily loaded machine. These runs precede the merging at gateways and the
batching by load. No run had a violation or a failed call.

| Controllers | Millicores per node | Per controller | Compaction lag p99, s |
|---|---|---|---|
| Before, one run | 542 | 38.5 | 1.03 |
| All explicit, with the new client | 614, 510 | 42.1, 34.4 | 1.02, 1.04 |
| A tenth explicit | 565, 552 | 41.1, 38.7 | 1.01, 1.02 |

**At this size the gain is below the noise,** in the store and in the client. Downgrades were 17 of about 690 millicores. The gain shows with
30 million holds: see [idle collections](idle-collections.md).

An explicit downgrade now reads no collection's state: the check against source uppers merges with a dense array, and the check against
drops uses a set of the dropped collections. The client builds its requests in one pass, without cloning handles. Neither was measured by itself.

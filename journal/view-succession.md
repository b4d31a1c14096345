# Deciding between a replacement and its cancellation

## Problem

A replacement had three states that could disagree: its record in `system/views`, its assignments, and the memory of its replicas. The append that applies it checked only
the second, so cancelled and failed replacements took effect, and callers were told otherwise.

## Decision

The record decides, and the output's exclusive write handle orders the append against it. `succession.rs` has the two sequences. It needs no change of the store, so it works before a cluster is finalized.

| Question | Choice | Rejected |
|---|---|---|
| What fences the append | The generation of the handle, which a cancellation raises | A permitted revision in the partition's state. It needs a new format, and would not work during an upgrade |
| How a cancellation is written | A mark that keeps both definitions until the outcome is known | Removing the successor at once. If its append wins, or the caller crashes, the output follows a definition that no row has |
| When a cancellation supersedes the handle | Only while that is exclusive | Always. A healthy predecessor would rebuild its state after every cancellation |
| Where a final failure is kept | A row of the cluster's reports, which the last failed replica writes | The record, which workers and controllers may not write. The assignments, which vanish with the last worker and need a live controller |
| How that row is encoded | As a report of lease 0 | A new kind of row, for which release 0.6.0 logs an error at each read |

The rejected options were not built.

## Limits

A worker of release 0.6.0 reads neither mark, and its controller removes the row of a failure. If such a worker applies a cancelled replacement, the record's definition replaces it again.

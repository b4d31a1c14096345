# Late copies of repeated calls

A client that repeats an unanswered call and then reports success has promised that the first copy does nothing later. That copy may
wait in a proxy, a socket or a paused session for any time. Only commits and appends kept this promise.

| Call | What voids a late copy | Checked by |
|---|---|---|
| `Commit` | The idempotency key | The store |
| `Append`, `SetMetadata` | The expected upper or version | The store |
| `AddHolds`, `DowngradeHolds`, `SetHoldLags`, `AdvanceHolds`, `RemoveHolds` | `sequence`, which rises with each attempt | The lease's session, which has the holds |
| `AdvanceSources` | It has a fixed upper, and the next append completes it first | The store |
| Opening a named stream | `expected_epoch` | The store |
| `ReplaceView`, `SetReplicaCount` | `issued_at`, against `changed_at` in the row | The transaction that writes the row |
| `AdvanceSavepoint` | A dry run fixes the timestamp and the catalog's idempotency token. A new time to live is sent once | The catalog |
| `CloseWriter`, `CloseLease`, `ReleaseHold`, `ReleaseReservation`, `GetOutcome` | They name a handle or a key that is never used again | |
| `OpenLease`, `Campaign`, `AcquireHold`, a reserving `Read`, renewals | Nothing. A copy takes or extends a handle that then expires, which only delays | |
| Creations, drops, renames, swaps, `OpenWriter` | They are not repeated, and raise `IndeterminateError`. Their callers repeat them, so a change by name is [refused after a pause beyond its timeout](bugs/late-drop-erases-new-tenant.md), and all but `OpenWriter` [take `issued_at`](bugs/late-call-without-timeout.md) | The session |

## Options

- **Repeat nothing.** Correct, but `replace_view` waits for as long as a view hydrates, and would fail with any session.
- **One idempotency key for every change.** Stream epochs, savepoints and holds are not rows, so no transaction can carry the key.
- **The expected revision of a view.** A cancelled replacement restores the old revision, so a late copy would match again. A timestamp also
  covers a view that was created again or swapped, and one query gives it for both calls.
- **A version in each savepoint.** It is exact, and needs a new catalog format, so it would protect nothing before a finalization.
- **Only a fixed timestamp for a savepoint's advance.** A savepoint never moves back, but [one that is created again can](bugs/late-advance-moves-recreated-savepoint.md).

The cost is one query before `replace_view`, `set_replica_count`, `advance_savepoint` and a named stream's opening. The hold changes of
one Python lease are sent one at a time, as their session already ran them.

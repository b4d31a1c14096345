# Concurrent snapshots evicted each other

- **Showed as** none of 200 listens completing a snapshot of 20 MB in 135 s and 5,000 attempts, at 2 MB/s each. One needed 11 s.
- **Cause:** at 128 MiB the session ended the listen that had waited the longest, and still admitted new ones. A snapshot has
  no upper to resume from, so each retry began again and evicted another. Unsent bytes closed connections in the same way.
- **Fix:** a listen takes its memory before the first row of a batch above 32 KiB, in order of arrival, and keeps it through an upper.
  While it waits it keeps only its hold (`Listen::pause_at`). Unsent bytes refuse new large responses, and close only a connection that was not read for 20 s.
- **Result:** all 200 complete in 36 s, with 200 attempts. One run, on four shared cores. With 1,000 listens on 10 MB that are never read,
  the session's peak memory was 373 MiB, against 906 in release 0.5.0, one run each. A small listen and a read of 10 MB were served at once in both.

| Option, none of them measured | Why not |
|---|---|
| Evict only the pages fetched ahead, and resume at a cursor | A steady slow reader would fetch each page several times, and the frames in its connection stay unbounded |
| Fetch only on demand | About three pages for each of 1,024 listens remain, and far more with rows of 1 MB |
| Evict a listen that is unread for 1 or 2 s while others wait | Socket buffers hide a slow reader's progress for longer than that, so the evictions would return |

- **Cost:** callers that never read delay other large batches, by 20 s for each 85 of them, or 21 within a tenant's share. Small batches, small reads and commits do not wait.
  Four tenants could thus delay all others, so a quarter of the memory is now kept for tenants that have no other large listen. That takes over 21 tenants, or callers
  without a tenant's credential (`serve_tenant_while_unread_listens_of_eight_others_have_their_shares`).
- **Tests:** `complete_snapshots_and_large_transactions_of_listens_above_capacity` and `refuse_new_responses_and_evict_only_unread_entries`.

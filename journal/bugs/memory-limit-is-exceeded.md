# A node exceeds its memory limit

**Found by** a review of the known issues.

**Symptoms.** The peak resident memory in MiB of three nodes, in a release build before the fixes:

| Load | Limit of 64 MiB | 256 MiB | 512 MiB | 1 GiB |
|---|---|---|---|---|
| Eight commits of 100 MB at once, a node's catch-up, 16 listens and 32 reads of 100 tables | 107 | 138 | | 404 |
| Then 100,000 more tables | 185 | 184 | | 436 |
| An overload of 20,000 table writes a second, with rows of 2 to 8 KB | | 423 | 499 | 1,123 |

**Causes and fixes.**

| Cause | Fix | Cost | Test |
|---|---|---|---|
| An idle connection kept up to 1.5 MiB of empty buffers, which no budget counted. 150 listeners that had each read 240 KB took 47 MiB | Empty buffers of 16 KiB or more are freed. The listeners take 10 MiB | An allocation for each larger burst | `free_large_buffer_once_it_is_written`, `free_large_buffer_while_waiting_for_next_frame` |
| Each share was enforced, but not the total | Logs, and with them memtables, shrink from 76% of the limit. Freed memory is returned from 75% | More flushes near the limit | `shrink_target_before_limit_and_neither_to_zero` |
| mimalloc keeps a page of 512 KiB or 4 MiB for each thread and size class above 8 KiB | Below a limit of 768 MiB, those blocks come from the system's allocator | System calls for large blocks | Measured below |
| Partly received frames had 128 MiB whatever the limit | A sixteenth of the limit, and at least 16 MiB | Fewer large requests arrive at once | `keep_memory_limit_under_overload_of_large_requests` |
| The catalog accepted 2,000,000 collections whatever the limit | Its leader refuses those beyond half of its own limit | Nodes need equal limits | `refuse_collections_that_exceed_memory_limit` |

The peak in MiB in 4 s of the same overload, with the data in memory, in one run each:

| Build | Limit of 128 MiB | 256 MiB | 512 MiB | 1 GiB |
|---|---|---|---|---|
| Before | | 466 | | 831 |
| With shrinking logs | | 344 | 514 | 810 |
| That, with the system's allocator for all blocks | 148 | 226 | 314 | |
| That, with it for blocks from 8 KiB (chosen) | 138 | 193 | 277 | |

**Wrong guess:** that something kept rows alive, since memory grew with the bytes written while the logs were at their least. It was the allocator touching its pages.

Refusing writes by resident memory was rejected: collections and the allocator keep memory after an overload, so the refusal might never end. A budget
that shrinks to a floor always lets flushes make room.

**Limits.** An overload still exceeds a limit of 128 MiB, because links and requests have least sizes. Holds and connections have no budget, so enough
of them exceed any limit. The runs of 4 s are too short to reach the limit of 1 GiB, at which a longer overload had peaked at 1,130 MiB.

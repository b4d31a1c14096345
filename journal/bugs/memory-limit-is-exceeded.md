# A node exceeds its memory limit (partly open)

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

**Still open.**

- The overload takes a node to 519 MiB under 512 MiB, and to 1,130 MiB under 1 GiB. Returning freed memory after 64 ms was tried with
  1 GiB: the node shrank afterwards, but still peaked at 1,034 MiB, so the allocator is unchanged.
- Some buffers do not scale with the limit. Refusing a limit below 512 MiB was tried and undone: lightly loaded nodes that keep a lower one
  would not start after the upgrade.
- `keep_memory_limit_under_overload_of_large_requests` is expected to fail: 120 requests of 1 MiB on stalled links take a node from 30 to
  184 MiB under a limit of 64 MiB. Scaling that buffer with the limit would not fix the bug, since eight writers, which can use
  little of it, reach 97 MiB. Returning freed memory at once was tried with them, and gave 99 MiB. Refusing writes by resident
  memory was rejected without a trial: collections and the allocator keep memory after the overload, so the refusal might never end.
- The catalog accepts 2,000,000 collections whatever the limit. `refuse_collections_that_exceed_memory_limit` is expected to fail. No fix
  was tried: a replica cannot refuse committed state, so the catalog would have to know every node's limit, also after a removal or a restart.

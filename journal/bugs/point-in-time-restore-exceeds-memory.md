# A point-in-time restore took three times its documented memory

- **Found by** a tester of the services: 938 MiB for a backup of 318 MB, where the manual has a sort in 256 MiB.
- **Cause.** The allocator keeps freed memory for each thread. Parts were decoded on a pool of threads into growing buffers, and the sort had two allocations for each row and a growing vector.
- **Fix.** The sort has two allocations that never grow, and one buffer decodes one part at a time.

| Peak of `restore --verify-only`, in one run of a debug build | 2.5 million rows, 42 MiB | 300,000 rows, 289 MiB |
|---|---|---|
| Before | 697 MiB | 750 MiB |
| With the sort's change alone, which was the first guess | 563 MiB | 631 MiB |
| With both | 225 MiB | 213 MiB |

- **Cost.** The small rows took 10.6 s of CPU instead of 7.0, and the large ones 5.9 instead of 6.7, on an overloaded machine. Parts are no longer decoded beside the sort.
- **Test.** `test_extract_point_in_time_within_memory_of_sort`.

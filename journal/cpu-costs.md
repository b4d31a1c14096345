# CPU costs under pressure

## Problem

After [batching](batching.md), a node of `quarter.toml` took about 324 millicores at full pressure, so 12 nodes filled 4 cores. The profile had no large term.
Apart from socket writes and syncs, no symbol had more than 4%, and most user time was cache misses: a round touches each structure once or twice, and
other processes run before the next.

## Method

An eighth of `growth.toml` without its burst ran on 6 nodes that shared 3 cores of a machine with a load average of 60 to 130, for 10 s, with TLS and `perf`.
The policy was fixed at full pressure, so that no saving went into smaller batches. Such runs differ by 10%. So small changes were judged by their symbols in the profile,
or by giving them to every second node of one cluster and then swapping. Figures are millicores per node.

| Change | Before | After | Evidence |
|---|---|---|---|
| At most one sync in 8 ms at full pressure | 427 | 353 | One run each. Syncs fell from 222 to 118 a second, the log thread from 96 to 47, and context switches by 40%. The visible p50 and p99 were 44 and 124 ms before, and 40 and 79 after |
| Not kept: a thread's freed blocks are reused first | 250, 275, 276 | 243, 268, 273 | The data thread, in three mixed clusters. The allocator's symbols fell by 12, but part of their misses moved to the first write |
| Short cached ranges are read on the data thread | 12 + 3 | 5 | The read threads and their wake-up, against the read itself. The first figure is from `quarter.toml` |
| Frames are encoded without a call for each byte | 7.0 | 5.3 | The encoding for peers. The first figure is from `quarter.toml` |

TLS reads of 64 KiB, the sizing of connections' buffers, the hash table of leases and the prefetching of an entry's collections had no gain that this method could show.

## Wrong guesses

- **The allocator** had 8% of the data thread, and a cache in front of it saved 3%. That does not pay for unsafe code, so it is in `experiments/thread-cache`.
- **Checkpoints do not coincide** within a node, since each tick takes only the largest log. That is from reading the code.

## The default memory limit

A fixed default of 1 GiB refused more than 380,000 collections, which release 0.5.0 had accepted. It also kept a node with 30 million holds above its limit,
so that its logs had their least size. A default of a share of the machine would let every buffer grow with it, in each of several nodes on one machine. So the buffers keep the
shares of 1 GiB, and only the limit follows the state.

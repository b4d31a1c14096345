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
| They are also read from the page cache, with `RWF_NOWAIT` | 61 | 27 | The read threads, their wake-up and the reads on the data thread, after 50 s, when most rows are in files. One run each. The node's total fell only from 470 to 462, since everything else was 7% slower in the second, the clients too |
| Frames are encoded without a call for each byte | 7.0 | 5.3 | The encoding for peers. The first figure is from `quarter.toml` |

TLS reads of 64 KiB, the sizing of connections' buffers, the hash table of leases and the prefetching of an entry's collections had no gain that this method could show.

## Wrong guesses

- **The allocator** had 8% of the data thread, and a cache in front of it saved 3%. That did not seem to pay for unsafe code. It was [adopted later](few-cores.md).
- **Checkpoints do not coincide** within a node, since each tick takes only the largest log. That is from reading the code.
- **Scanning short distances** instead of searching them left the search for the lowest of 30 million holds at 70 millicores, against 78. It waits for memory, not for branches, and was not kept.

Link-time optimization is still not measured. On this machine, a fat and a thin build each ran for about 12 minutes without finishing, against 3 to 5 without it.

A read with `RWF_NOWAIT` may start a read-ahead, which can wait for a disk whose queue is full. Such a disk stops the log too.

## What remains

The target of half the CPU time is missed: the separate gains above add up to about 110 millicores, or a fifth. After 50 s, a node's 462 millicores in this method are:

| Term | Millicores |
|---|---|
| Socket writes and reads, in the kernel | About 70 |
| The log and its tail copy | 60 |
| Storage commands and reads | 48 |
| The control plane, for 40 renewals a second | 32 |
| Flushes and merges | 20 |
| Everything else on the data thread, in terms of 30 or less | About 220 |

In `quarter.toml` a node sends about 8,500 messages a second to other nodes. A third are advances, downgrades and their replies, since a gateway has under one for each partition in
25 ms and so merges few.

| Target | One run on the busy machine | What binds |
|---|---|---|
| The same commits on 24 nodes cost 1.5 times those on 6 | 6.4 cores against 2.5 | Each of the 24 still syncs 219 times a second, for 107 commits. A thread that runs for under 15% of the time never reaches full pressure |
| An idle node of 48 takes 25 millicores | 54, with the messages being counted | It sends about 350 messages a second: 130 of Raft, 114 pings and pongs, and 90 for the timeline's probes |
| A commit p99 of 25 ms with 30 million holds | 92 ms | A checkpoint takes about 60 ms on the data thread, and a batch of lowest holds 11 ms, at most 38. The owners need over 6 cores themselves |

[few-cores.md](few-cores.md) has the later work on these.

## The default memory limit

A fixed default of 1 GiB refused more than 380,000 collections, which release 0.5.0 had accepted. It also kept a node with 30 million holds above its limit,
so that its logs had their least size. A default of a share of the machine would let every buffer grow with it, in each of several nodes on one machine. So the buffers keep the
shares of 1 GiB, and only the limit follows the state. With the default, 1.5 million collections had a commit p99 of 3.9 ms and took 2,518 MiB. The limit was [raised later](bugs/default-memory-limit-shrinks-logs.md).

# The terms of a node's CPU time

## Problem

On 48 machines of 2 cores, a typical node computed for 498 millicores under the steady load of `growth.toml`, and its machine was busy for 1,326.
The burst needs a quarter less. The aim was to halve the computing of the data thread, outside the storage engine. **That is missed by far.**

## Method

The profiles are from those machines, and from three local setups: six or nine nodes on two or three cores with small rounds, and three nodes on one core, at 6,000 table writes a second and overloaded.
The local machine had a load average of 80 to 300 from compilers, which share its L3 cache, and lost up to 38% of its time to its host. A node also spends each saving on shorter rounds.
So a change is judged by its own term, in thousandths of the node's samples, from old and new clusters that ran at the same time on one core each. **No change could be told from the noise end to end.**

On the data thread, half of the samples in the program follow a load from the heap, and a seventh are on the first instructions of a function. No instruction has 0.4% of a node.
A round touches each structure once, and the bytes that stream through the core evict it before the next.

## Changes

The last column has millicores of a typical node of the 48, from one run before and one after. The second had other machines, and the other changes of this release.

| Change | Local: before | After | On 48 machines |
|---|---|---|---|
| The authority keeps the earliest deadline of its leases. Each batch of renewals scanned about 3,000 three times on every voter, and once more on the leader | | | 20.2 to 7.4, on a voter |
| [One thread syncs both files of the log](write-ahead-log.md#one-thread-under-pressure) under pressure | 173, 163 | 165, 164, with more syncs | 38 to 30 |
| A round of sinces is one batch if the partition has at most 131,072 holds. Each batch scans them all, and 400 owners made batches of 163 collections | 2.7, 2.3 | 2.7, 2.5, as expected with 10 owners | 10.4 to 3.8 |
| A hash table gives a collection's tenant, instead of the catalog's tree | 7.4, 7.8 | 3.5, 4.3 | 4.2 to 1.5 |
| A send buffer starts 128 bytes into its block. The term is the copy in rustls's encryption | 10.0, 9.1 | 2.2, 2.2 | No gain: 1.3 to 1.4 |
| Peers' frames are decoded without counting their memory, which had no limit | 21.6, 19.6 | 16.9, 16.9 | No gain: all decoding of frames went from 36.3 to 35.7 |
| A connection's buffer grows only after two large uses in a row. One page of a scan gave the next dozens of replies blocks of 256 KiB | | | Page faults in those buffers, in the burst: 20 to 3. The higher memory limit has a share in that |

Together that is about 17 millicores of a typical node's steady load, or 3% of its computing.

**The copy.** rustls copies a record to 5 bytes after the start of a new block, and large blocks start at the same offset in a page. glibc 2.36 copies more than 2 KiB with `rep movsb`,
which on this Zen 4 is slow if the destination is just ahead of the source within a page. The copy took twice as long as the cipher.

| Destination's offset, bytes | 0 | 5 | 12 | 33 | 64 |
|---|---|---|---|---|---|
| 4,000 bytes, ns | 68 | 2,384 | 2,368 | 82 | 66 |
| 16,000 bytes | 354 | 8,793 | 8,783 | 482 | 390 |

**Purging.** Every node of the 48 sat at three quarters of its default memory limit, where the heap is purged 20 times a second. In the burst, page faults took 51 millicores and the purges 5.
A purge also splits huge pages: a random load among 8,192 pages took 264 ns here without them, and 37 with them. The default limit is now higher, so the policy is unchanged.

## Bare acknowledgements

**Wrong guess: they are two fifths of the packets.** A packet costs such a machine about 40 µs, so they seemed the largest term. The counters of a typical node's sockets gave, each second:

| Connections | Data, in and out | Bare acknowledgements |
|---|---|---|
| 18 to other nodes | 5,800 | 430 |
| 15 that mostly send, as to controllers | 1,490 | 650 |
| 15 other busy ones of clients | 1,330 | 320 |
| 278 with under 30 segments a second | 1,260 | 800 |

That is 18%. Streams are already acknowledged at every second segment, and the sparse connections by a timer. A preloaded library then changed the mode every 4 s in one run on the 48 machines:

| Mode | Packets in; out | Busy millicores | Verdict |
|---|---|---|---|
| Default | 8,590; 9,048 | 1,078 | |
| `TCP_QUICKACK` off before each read | 8,781; 9,266 | 1,081 | No gain. On loopback it cut the acknowledgements of a segment from 0.43 to 0.30, for a call of 1.4 µs. `experiments/few-cores/delayed-acks.patch` |
| That, and two of three reads leave a byte in the socket, so that the kernel does not acknowledge | 8,154; 8,794 | 1,060 | Too little for its risk: BBR at times allows four segments in flight, and the fifth would wait 40 ms |

## What else gained nothing

| Idea | Result |
|---|---|
| Huge pages for the program's 42 MB of code, switched every 0.77 s in six running nodes | A median of 1,200 millicores against 1,242, and a mean of 1,244 against 1,255 |
| Writing varints byte by byte, or into a `Vec` | 16 to 24 ns for an id and a timestamp, against 17.5 |
| A regression since 0.6.0 | None. In two pairs of runs, the data threads had 27,133 samples outside the kernel in 0.6.0, and 27,529 before these changes |

Profile-guided optimization was not tried. It suits such a profile, but a stored profile names symbols by a hash of the compiler and of every dependency, and would silently stop applying.

## Three nodes on one core

Release 0.6.0 ran beside a build with these changes and those to the storage engine and to flow control, for 90 s, once for each rate. Reads were a quarter of the table writes. The machine had a load average of about 100.

| Offered table writes a second | 0.6.0 | The new build |
|---|---|---|
| 11,000 | Calls failed from second 42 on, 43,833 in all | None failed. The visible p99 was 462 ms |
| 16,000 | 10,467 acknowledged a second, and 239,686 failed calls | 15,158, and 154,396 |

So the target of twice the rate is not shown.

## What remains

Millicores of a typical node of the 48, before these changes. Each term is a count of messages times a few cache misses.

| Term | | What would remove it |
|---|---|---|
| Encoding and decoding | 50 | Fewer frontier entries, which are about half of it. A node that only passes a message on could leave it encoded, for about 8 |
| TLS | 31, of which the cipher has about 9 | A record layer that works in place. rustls copies and allocates for each record |
| A follower decodes each entry twice, to validate and to apply it | 5 | Keeping the decoded entry until it commits |
| The log's scrubber, and the pages that it evicts | 5 and about 4 | Reads with `O_DIRECT` |

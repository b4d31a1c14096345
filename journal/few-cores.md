# Twelve nodes on four cores

## Problem

A quarter of `growth.toml` on 12 nodes that share 4 cores had a visible p99 of 170 to 229 ms, against a target of 100, and 400 to 800 ms for a few seconds soon after the load began.

## Method

`experiments/few-cores/measure.py` runs the nodes under `taskset`, and prints each thread's CPU time and each second's p99. With `--profile`, a build with frame pointers gives the terms.
A temporary patch counted the messages and the socket writes by kind.

The nodes fill their cores whatever is saved, since the batch policy spends a saving on shorter rounds. So the total says nothing, and the latency of two runs of one
build differed by up to a factor of 2 even on an idle machine. **No single change below could be told from that noise end to end.** Each is judged by its own counter or symbol,
mostly from one run before and one after on a busy machine. CPU figures are millicores of a node, which has about 320.

## Three faults that load exposed

| Fault | Cause | Change | Before | After |
|---|---|---|---|---|
| The early seconds of 0.4 to 0.8 s | The balancer moves a partition off the voters' cell, one replica at a time. At each step the mirrors of one column switched to the new learner, which announced an empty partition, or stayed on the removed replica until it lagged by 700 ms | A feed is replaced only by a successor whose snapshot is current. Mirrors compare their feeds at each change of the topology, and a replica that is leaving serves no read | A second of 351 to 872 ms in each of five runs on 4 cores | 43 to 63 ms through three moves, on 7 cores. On 4, which are saturated, the worst second of nine runs had 223 to 648 |
| Probes for leaders outnumbered requests | Each reply that took 60 ms caused a probe of three replicas, up to every 15 ms for a partition. A probe that was itself late made the partition count as unavailable | The delay is three times the mean latency of replies, up to 400 ms, and an answer lasts as long | 2,700 probes and answers a second at a starved node, against 2,200 forwarded requests | 100 to 200 at a node that was starved worse |
| Near nodes counted as distant | The lowest round trip rose by 1/1024 with each sample. That is 0.5% a second when idle, and 20% under load | The distance is the lowest sample of 60 to 120 s. The drifting minimum remains for timeouts and credits | 26% of the writes to links, in an earlier profile | Not measured by itself |

A route that becomes slower now takes up to two minutes to count as distant. It took 20 s under load, and 13 minutes when idle.

## CPU time and packets

| Change | Before | After |
|---|---|---|
| A thread reuses the blocks that it has just freed. The earlier verdict was that 3% does not pay for unsafe code, but no other term is larger | `_mi_page_malloc_zero` 11.2 | Under 1.3, and 1.8 in the cache. Part of the misses move to the first write |
| Source uppers wait for the publisher's paced round, and their lookups overlap. So do those of committed tables | `Publisher::apply_update` 4.6, and 23 on 48 machines | Under 1.3. Not measured on 48 |
| Keepalives only in place of an answer. Connections outside the grid stay open, and had 2.5 a second each | 207 writes a second at an idle node of 48, and 60 at a loaded node of 12 | About 25, by calculation, and 12 to 16 |
| Replies to advances gather for four batches instead of 10 ms | | Not measured by itself |
| The lowest holds are found by independent lookups, not by a galloping merge | `fill_lowest` 5.2 to 6.7 | Not measured by itself |
| A cached summary of each block's keys. The test has 12 files, 270 MB of rows in skewed tables, ranges of 20 keys and a cold CPU cache | 49, 60, 66 µs and 32 kB from files for each read | 59, 50, 49 µs and 18 kB |

The first version of the summaries cached each block that it summarized. Those blocks evicted the summaries, and reads still loaded 27 kB. [Key indexes](aged-reads.md) have since replaced them.

## Many holds

A partition's hold sets are shared and copied on write. Its checkpoint encodes all other state on the data thread, and the flush thread decodes that, adds the sets and encodes
the whole. That wastes a decoding, but needs no knowledge of the format or its versions. A batch of lowest holds was sized by the holds that it would find. Its cost is
the number of searches, which is ten times that with 2,000 owners, so it is now sized by those. An index from a collection to its holders would take 4 more bytes for each hold, and was not built.

## What gained nothing, or was not kept

One run of 14 s each on an idle machine. The default had a commit p50 of 76, 61 and 55 ms in the same hour.

| Variant | Commit p50 / visible p99, ms |
|---|---|
| Rounds of at most 3 ms; of 2 ms | 86 / 281; 68 / 214 |
| A sync in each round; also replies and frames | 96 / 341; 55 / 273 |
| Full pressure from 55% busy instead of 75% | 55 / 359 |
| No cache of freed blocks | 79 / 330 |

At 97% of the cores, the rounds are as long as the CPU allows, so their upper limit does not matter.

**Link-time optimization** gains about a tenth of the latency, and takes 396 s to build on 32 cores instead of 148. [The release profile](build-profile.md) has a cheaper kind. Three alternated runs at `9113d833`,
with `CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`, had a visible p50 of 59, 56 and 54 ms against 114, 62 and 68, and a p99 of 145, 177 and 329 against 881, 341 and 331.
The host disturbed the first run without it.

## Result

**The target is missed, and on 4 cores no gain was shown end to end.** Three runs at `5c064884`, which also has the gateways by column and the change to a large tenant's credits, had a visible p99 of
759, 257 and 288 ms. The host disturbed the first. They did not alternate with `9113d833`, whose runs on another machine are above. Through the burst on 7 cores the p99 was 8,220 with failed calls in the disturbed run,
and then 775 and 354. One run without those two changes had 3,056, at a commit p50 of 56. An idle node of 48 takes 39 millicores; the earlier 54 was from a busier machine. 30 million holds were not measured again,
so the gain of the deferred checkpoints is unknown.

## What binds

A commit takes about 12 rounds of 4 to 5 ms, and a read-then-write nearly twice as many. Those are 2% of the transactions, so they set the p99. After the changes above, no function
outside the kernel has more than 4% of a node. What remains is a count of operations:

| Term of a node, per second | Count | What would remove it |
|---|---|---|
| Advances of sources and holds | 1,350 of 2,350 requests, and about 2,800 of 3,750 in `growth.toml`. A gateway has under one for each partition in 25 ms, so it merges only about a third | An owner's frontier in its lease renewal, which leaders would read from the authority's feed. Holding them for 100 ms would merge more, but they would keep write credits for as long |
| Socket writes | About 3,000 at 14 µs: 800 to 1,100 to nodes, 950 of replies, 500 to 1,000 of frames, 300 to 600 of pongs | A client pings after 30 ms of silence, which is less than a loaded commit takes. That delay could follow the queueing that its pings meet |
| Syncs | 100, of two files, for 40 millicores | See [the log](write-ahead-log.md) |

An idle node of 48 wakes about 480 times, and each wake-up costs 80 µs with cold caches. 120 are Raft's keepalives, which detect a frozen node in 50 ms, and 90 the timeline's probes.
Reaching 25 millicores needs both at half their rate, and so slower failure detection when idle. That was not done.

# Reads of updates with many targets

## Problem

A read of updates opened every source once for each target, and discarded the other keys after the merge. A listen on 1,000
keys that resumed behind 300,000 updates delivered about 100 of its updates in 20 s. One on the whole table delivered all in 2 s.

A page is in order of (timestamp, target, key, value), but history is stored in order of (timestamp, key, value).

## Options

| Option | Result |
|---|---|
| Order pages by key within a collection | Not built. After a move, the client splits a read at its cursor, which needs the order by target |
| Buffer and sort each timestamp | Not enough. A timestamp can have 2 GiB, and each of its pages would scan it again |
| Seek for each target at each timestamp | Not enough. It costs targets times timestamps |
| Buffer a timestamp until that has cost as much as the seeks would, and then seek | Chosen |

With one target for each collection, the merge is unchanged. A run that is sorted in memory was one block, in which
a seek was a scan of up to 2 MiB, so it now has an index.

## Measurements

The CPU time of one node for one HTTP read, in ms: the median and the worst of five runs (three for some slow ones), alternating with 0.5.0, on four cores
of a busy machine. Each table has 300,000 rows of 68 bytes in files. Both versions returned the same numbers of rows.

| Targets | Commits of 100 rows, 0.5.0 | Now | Of 10,000 rows, 0.5.0 | Now | One commit, 0.5.0 | Now |
|---|---|---|---|---|---|---|
| The table | 135 / 209 | 118 / 193 | 116 / 330 | 115 / 124 | 114 / 120 | 114 / 186 |
| 1 key | 34 / 40 | 35 / 36 | 36 / 40 | 33 / 39 | 0.5 / 2.7 | 0.4 / 1.4 |
| 2 keys | 73 / 74 | 37 / 39 | 70 / 76 | 15 / 16 | 0.4 / 0.6 | 1.0 / 1.6 |
| 100 keys | 3,311 / 3,684 | 67 / 71 | 3,267 / 3,351 | 26 / 43 | 1.5 / 2.3 | 1.6 / 2.2 |
| 4,096 keys | not run | 143 / 170 | not run | 111 / 121 | 44 / 49 | 51 / 57 |
| 2 ranges that cover it | 117 / 123 | 136 / 144 | 97 / 104 | 69 / 89 | 70 / 84 | 66 / 96 |
| 30 such ranges | 1,038 / 1,116 | 192 / 211 | 990 / 1,042 | 96 / 108 | 83 / 85 | 84 / 121 |
| 16 shards | 1,202 / 1,325 | 290 / 324 | 1,208 / 1,237 | 593 / 634 | 1,154 / 1,224 | 2,893 / 2,964 at first; see below |

| Small reads | 0.5.0 | Now |
|---|---|---|
| The last commit: the table, 1 key, 2 keys | 0.18, 0.17, 0.18 | 0.19, 0.20, 0.16 |
| The last commit: 100 keys | 1.44 | 0.23 |
| The contents: 1 key, 100 keys, the table | 0.09, 1.08, 114 | 0.09, 1.08, 113 |

The costs are the buffer that is abandoned once in a large timestamp (0.6 ms for 2 keys, 7 ms for 4,096), and the
routing of each row when two ranges select everything (16%).

## What failed

For shards, each page within a timestamp tried the buffer first. In a large timestamp it always overflowed, after 4 MiB, which made
16 shards 2.5 times slower than before. Such a page now estimates the timestamp's size from the indexes. A test shows that
4 shards then read less than five times the bytes of one scan. A timestamp of over 4 MiB still costs one scan for each
shard, since nothing is kept between pages.

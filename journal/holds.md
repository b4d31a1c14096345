# Holds

## Problem

600,000 holds each move once a second, which is 75 changes for every table write. They were expected to
be the bottleneck.

## Choice

A hold set is one sorted array of (collection, timestamp) per owner and partition: 16 bytes per hold and
replica. A downgrade is one request per partition, encoded as differences from the previous entry, and
applied by a linear merge. Once a second one log entry recomputes every since in one more merge.

Every downgrade goes through the log. That gives fencing, exactly-once and the order against
compaction with no further mechanism.

| Option | Bytes per hold and second | Verdict |
|---|---|---|
| Plain (id, timestamp) pairs | 11, calculated | Not built |
| Differences | About 5, calculated | Chosen |
| One frontier per owner and partition, with exceptions | Near 0 if holds move together | Not built. Each hold trails its own upper by its own lag, so every hold would be an exception |
| Kept in the leader's memory, with only sinces logged | 0 between nodes | Not built. A new leader starts from the acquisition times until every owner has resent, and a downgrade would be acknowledged before it is durable |

## What it costs

The guess that downgrades would dominate was wrong for CPU. In a profile of the data thread under
`brief.toml`, downgrading and recomputing sinces together were under 1% of the process's samples.

They do matter for bytes. A 2-core node sent its peers 5.8 MB/s, and 4.1 MB/s when source uppers, and so
the holds on sources, stood still. The holds on tables are roughly another 1.2 MB/s by calculation. Keeping
them out of the log is the next step if bytes between nodes become the limit; packets are today.

## Release

The design had an ordered release feed. It needs an acknowledgement from every partition before it can be
truncated, and a moved collection must catch up on it. Instead each node mirrors the set of released
leases, and a leader compares its own owners with that set once a second. Nothing is acknowledged, and a
hold that arrives late, by a move or in a delayed request, is found by the next comparison.

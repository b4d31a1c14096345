# One large commit on a slow link deposed every leader

**Found by** a tester of the commit path. A commit of 3.9 MB on links of 48 Mbit/s never finished, and caused seven elections a
second.

**Cause.** A peer counted as heard only when a whole message had arrived, and heartbeats waited behind it.

**Fix.** The receiver reports the progress of a large frame to its plane and to the sender. Meanwhile the peer is not silent, its
round trip is not sampled, and the timeouts of groups and forwarded requests on that link are 20 times longer. Interleaving
heartbeats with fragments was rejected: a heartbeat that overtakes an append makes the leader send that again.

**Cost.** A replica that is stuck on a live node is replaced after 10 s instead of 0.5 s, while large messages keep its link busy.
This fix also caused [a stall](low-bandwidth-node-stalls-commits.md).

**Tests.** `keep_leader_while_its_large_message_blocks_the_links`.
